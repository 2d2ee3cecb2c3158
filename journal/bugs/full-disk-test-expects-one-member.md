# The test of full disks waited for one particular member

**Found by** CI. `TestNodesWithFullDisksStopVotingBeforeSignersDropBatches` timed out, with member 0 at `catching_up` and the three others at `vote_log_full`.

**Cause.** The test was wrong. Member 0 had written batch 2 just before the disks filled, and the others had not. They stopped voting after batch 3, as they must.
Member 0 was still within `seal_lag` of its last sync, so it could vote, and only withheld batch 3.

**Fix.** The test waits until two members report `vote_log_full`, which ends the quorum, and bounds the batch of every member instead of one.

**Check.** With member 0's disk filled one batch later, the old test failed and the new one passed. Without the limit on prepared batches the new one fails.
