# The lab's signer failed to start now and then

Found by a CI run on a loaded host: `standby-on-both-sides` ended before its timeline, because a signer found "no history".

**Cause.** The signer compares its vote log with its nodes' histories if their directories exist. A node that starts at the same time creates its directory before its file.

**Fix.** A directory without a file counts as no history. **Test.** `member.SignerIgnoresHistoryDirectoryUntilItHasAFile`.

## A standby that starts as the holder

In another loaded run, `remote.StandbyHaltsOnForkThatOnlyHolderHasSeen` failed in its set-up under the race detector. The first node reset its connection, and the starting standby took the free lease.

**Failed attempt.** The fixture repeated that step once. That was a retry which hid the failure, and it is reverted.

**Why the log gave no cause.** The node's first dial fails before the signer listens, and that warning used up the limit of one in 10 s. Ended sessions now have their own limit.
**Test.** `remote.FailedDialDoesNotHideWhySessionEnds`.

**Cause, as reproduced.** A build that logged every ended session ran under the race detector on three busy cores:

| Run | Heartbeats over 1 s |
| --- | --- |
| 24 processes with one cluster each, 71 runs of that test | 0 |
| All standby tests at once in each of two processes, up to three times in 100 s | 22 with 32 threads, 250 with 3 |
| All standby tests once, four at a time, with 32 threads | 1, and no test failed |

With all at once, a goroutine that slept for 10 ms woke after up to 240 ms, and a heartbeat takes four such wake-ups. Two stack dumps showed no heartbeat behind a sync or the guard's lock.
The lease then passes as documented. The original run's own cause was not logged.

**Change.** The package runs at most four tests at a time. Each test is unchanged. A host that starves one cluster for a second can still fail them.
