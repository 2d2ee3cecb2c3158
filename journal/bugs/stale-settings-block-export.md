# Outdated settings blocked an export

Found by a model testing recent fixes.

- **Symptom.** After `retained_batch_count` had freed a full disk, `export --data-dir` took the pruned batches for lost ones.
- **Cause.** The start could not replace `archive/settings`, so the old retention stayed in it. The [fix that added the file](export-omits-first-batches.md) caused this.
- **Fix.** A start that cannot replace the file deletes it, and each checkpoint retries the write.
- **Test.** `archive.FailedSettingsWriteLeavesNoStaleRetention`.
- **Cost.** Until that write, `export` treats the archive like one of an earlier release.
