# The lab's signer failed to start now and then

Found by a CI run on a loaded host: `standby-on-both-sides` ended before its timeline, because a signer found "no history".

**Cause.** The signer compares its vote log with its nodes' histories if their directories exist. A node that starts at the same time creates its directory before its file.

**Fix.** A directory without a file counts as no history. **Test.** `member.SignerIgnoresHistoryDirectoryUntilItHasAFile`.

## A standby that starts as the holder

In another loaded run, `remote.StandbyHaltsOnForkThatOnlyHolderHasSeen` failed in its set-up under the race detector. The signer's log shows that the first node reset its connection,
as it does after a heartbeat of over a second, and that the starting standby took the free lease. It did not recur in 64 runs on four cores. The fixture now repeats that step once.
