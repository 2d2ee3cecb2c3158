# A node was current after a suspend that interrupted a survey

Found by `node.NodeIsNotCurrentAfterShortPauseUntilPeersReport`, which failed in 1 of 225 loaded runs: the node answered 200 right after it had noticed the pause.

- **Cause:** health requests that were unanswered at the pause made the node isolated instead of catching up. The API lets an isolated node answer for four periods after its feed last advanced, on a clock that excludes a system suspend.
- **Fix:** for four periods after a pause, an isolated node counts as catching up.
- **Test:** `node.PauseWithUnansweredRequestsLeavesNodeCatchingUp`. No real machine was suspended.
- **Cost:** such a node gives that reason for its 503, and answers up to four periods less.
