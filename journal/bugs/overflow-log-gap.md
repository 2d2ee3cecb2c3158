# The overflow log lacked delivered batches

Found by a model testing the overflow log.

- **Symptom.** After 520 batches on a full disk, a short pause made a node deliver batches that none of its files held.
- **Cause.** The commit queue kept its first 512 certificates and the last few. A burst of commits dropped some before the log had them, and the node delivered everything up to the log's highest.
- **Fix.** The queue keeps 4,096, more than the log holds, so a write to the log fails before the first drop. Back-fill fetches the dropped ones, as before.
- **Test.** `node.OverflowLogHasNoGapAfterCommitBursts`.
- **Cost.** About 3 MB of memory while the disk fails.
