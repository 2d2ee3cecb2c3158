# A bare quorum waits for a member that cannot confirm its log

Open. Found by models testing restarts. With exactly `q` members running, a starting member has `q - 1` others. It reports `vote_log_unconfirmed`, and one more member or `laketon recover` ends the stall.

In each case a second run gives it the same disk, marker and messages. There `f` of the others lie, and another machine of the member has had the absent members as witnesses, and has signed a vote that only the liars have seen.
A rule that resumes in the first run contradicts that vote in the second.

| Case | Why the honest replies are the same in both runs | Test |
| --- | --- | --- |
| A reboot | A disk that was restored looks the same. `q - 1` replies and the `q - 1` other signers of a certificate may share only liars. | `sim.KnownIssueRebootedMemberStallsBareQuorum` |
| A peer has lost its records, or they have ended | That peer may have been the other machine's witness. The other `q - 2` can be the liars and the `n - q - 1` members that it never reached. | `sim.KnownIssueMissingMatchStallsBareQuorum` |
| A missed replacement | The other machine had a leaver as a witness. The joiner, who replies in its place, has never heard of it. | `sim.KnownIssueMemberAbsentAtReplacementStallsBareQuorum` |

**One case may have a safe rule (not built).** A peer that was down during a move holds the previous machine's nonce. Its [ballots](two-machines-sign-in-one-round.md) show that it has witnessed no later log, if it has kept them.
But a missing `votes.ballots` reads like one without entries, as after an upgrade, so that rule first needs a durable sign of the loss.

A second attempt also ended on paper:

- The rule relies on a later machine having the higher ballot, which [did not hold](ballot-of-next-set-is-lower.md) across a replacement. That is now fixed.
- A stored ballot is no sign that the file is complete. A witness of a later machine can lose the file, and then store a low ballot, as from the first request after `recover` on an empty disk. It would match the stale machine.
- Nor is a stored nonce, because an announcement restores it without a ballot.
- So the sign must last until the member's own ballot is accepted, and needs a field in the replies and the signed reports. The model of member changes has no ballots, and could not yet check it.

**The simulator** runs `recover` only where the whole precondition of one case holds, and counts each by its test's name. It had kept a member's reboot as an excuse for the rest of a run, also in commit a5c6ce3f, and now drops it with the confirmation.
For a missed replacement it counts the honest members that remain of each earlier set. Of 4,400 runs of four members, 4 met that case.
