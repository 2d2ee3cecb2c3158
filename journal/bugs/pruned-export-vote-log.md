# A pruned batch in the vote log failed the default export

Found by a model testing storage; a regression of 0f30c52.

- **Symptom:** `export --data-dir` of an intact pruned node exited 1 with "batch 1: not in the archive" while its vote log held a pruned batch.
- **Cause:** `getRetentionStart` is 1 in a read-only archive, so `AddUnwritten` added that batch, which lowered `GetOldestBatch` to the pruned segment.
- **Fix:** `AddUnwritten` skips batches below `GetOldestBatch`. For a writer the two bounds are equal.
- **Test:** `TestReadOnlyArchiveSkipsPrunedUnwrittenBatches`.
- **Cost:** a pruned batch that only a log still holds cannot be exported.
