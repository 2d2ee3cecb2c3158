# Peers record a nonce of each vote log

**Problem.** A restart marker shows that a log was not rolled back, not that its keys ran nowhere else. A [stale machine](../bugs/stale-machine.md) contradicted its votes,
a [second process](../bugs/second-process-beside-paused-node.md) voted beside a paused one, and the floor's wall time [stalled bare quorums](../bugs/handover-soon-after-reboot.md) at handovers.
The engine and the guard each had their own copy of the rules, which differed.

**Choice.** The marker holds a nonce. A request with another nonce durably ends a peer's record of it, and `q - 1` matches confirm a log. `restart.Fence` applies that for both kinds of signer.
The floor's time and member set hash are gone, because every start now asks the current set.

| Option | Result |
| --- | --- |
| `q` replies at every start | A pause stalled three of four members (measured earlier). |
| Rounds reserved for one process by periodic grants | It would also exclude two running processes, but a reboot costs 15 s of votes instead of 1 s (computed). It was [built later](../bugs/two-machines-sign-in-one-round.md). |
| Recorded nonces | No frame in a healthy round. A new link costs an announcement and its response, and a reboot two syncs at each peer. An abandoned move now stalls a bare quorum. |

## The model

`restart.ModelConfirmsOnlyCompleteLog` searches two machines, restores, lost files and one delayed message for each peer, on the package's record rule and thresholds.
It assumes the horizon, and one process at a time. With `-large`, 6 and 7 members have 7,350,839 states each and take about a minute. It finds all nine of its mutations.

## What changed while building

- **Delayed announcements.** A dead process's announcement can restore a record that its successor has ended; the model finds that run. The plan was to close links older than the request.
  But a link's age at the peer says nothing about a handshake whose last flight was delayed. The peer now returns a token, which each request invalidates, and only an announcement that repeats it replaces a record.
- **The wrong process halted.** With the second process kept waiting, the first resumed from its pause as "not voting", and lost the tie of process ids in the first simulated run. Among recovering processes, one with a marker now has precedence.
- **A halted process kept its links,** which would block its successor for good (reasoned). It now releases its nonce.
- **An announcement names its set by hash.** Retired keys can forge a set with the right number.
- **A joiner's signer lost its shortcut** of `q - 1` reports of any kind. Two groups of `q - 1` share only `f` members. It confirms its log under the outgoing set instead.
- **Every log asks again** at a handover that may precede its start, not only one with a floor. Otherwise retired keys could supply a stale machine's matches.
- **A receipt no longer puts a nonce in the marker,** because it ends no record.
- **A halted second process ended the records later.** Its refused request was queued again when the first process's link closed, and a bare quorum stalled. Its release now drops its claims.
- **A hung holder blocked its rebooted signer** for as long as it hung (90 s observed). A peer cannot tell that from a second signer, and a standby may never have known the old nonce, so it cannot release it.
  The link of a node with a remote signer now blocks for 6 s. By then it has answered the probe, or must recover before it votes.
- **A joiner that first links after the others' restarts** has unknown records, and stalls a bare quorum. Empty ones would confirm a stale machine; the model finds that run.
  They now start as `joined`, which matches only a log whose marker shows that it was confirmed in a set with that joiner: any later machine has asked such a set.
  A member that was down at the handover has the inputs of a machine that was abandoned before it, and still needs `q` replies.

## What remains

A memory snapshot copies the nonce too. An announcement is authenticated only by its link, so a compromised node can announce the nonce of its firm's former signer.
Messages carry no link identity, so a peer attributes a nonce to the newest link; a wrong guess refuses a third process until the second is stopped.
