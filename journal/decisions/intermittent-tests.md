# Tests that failed now and then

Found by a model that ran the tests from a fresh clone and on busy cores. None of these was a fault of the product.

| Test | Cause | Change |
| --- | --- | --- |
| `observer.TestObserverStoresHandoverOfItsLatestBatch` | Its proxy refused every status after the first stream. Signing 160 batches could outlast that stream's stall timeout, and the observer then never reconnected. | The handover is built first. The proxy refuses a status only once the observer holds the last batch, which still excludes a fetch on reconnection. |
| `TestNodeWithFullDiskIsNotReadyUntilItHasSpace`, `TestClusterOfRemoteSignersRecyclesLogsAndResumesAfterAllRestart` | Their set-up needs over 120 batches, within one fixed minute. | The minute applies to each batch. The first test limits the number of batches instead. |

The race step once crashed in `internal/gateway` with `ThreadSanitizer: CHECK failed`, which is [Go's issue 78156](https://go.dev/issue/78156): `unlockAndRun` in the runtime gives all timers of a synctest bubble one race context, on any thread.
Those tests now run with `GOMAXPROCS=1`, one process each. Other packages use fewer timers in a bubble, and have not crashed.

## The archive's power-loss test

`TestSurvivePowerLossKillAndFullDisk` panicked with seed 5 in about one run of a hundred. The archive syncs its dirty directories in map order, so a full disk fails a different sync from run to run.
A file could thus be synced without its directory entry. The model of a power loss removed that file but kept its synced content, and later took a shorter file of that name for it.
The model now forgets the content too. No assertion changed, and 1,200 runs of that seed pass.
