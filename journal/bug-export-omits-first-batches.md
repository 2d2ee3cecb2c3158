# `export` took lost first batches for pruned ones

Found by a model testing the operator's commands.

- **Symptom.** With a damaged first sector, `export --data-dir` replaced a complete bundle with one that started at batch 10, and exited 0.
- **Cause.** A read-only archive does not know the retention setting, and took its lowest stored batch for the start of retention.
- **Fix.** It takes the start of that batch's segment, because only whole segments are pruned. The gap is then refused like any other.
- **Limit.** The loss of whole first segments still looks like pruning. The printed range is true.
- **Test.** `TestReadOnlyArchiveDoesNotTakeLostBatchesForPruned`.
- **Cost.** Such a directory needs `--from`.
