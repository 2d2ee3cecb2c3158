# `export` took lost first batches for pruned ones

Found by a model testing the operator's commands.

- **Symptom.** With a damaged first sector, `export --data-dir` replaced a complete bundle with one that started at batch 10, and exited 0.
- **Cause.** A read-only archive does not know the retention setting, and took its lowest stored batch for the start of retention.
- **Fix.** It takes the start of that batch's segment, because only whole segments are pruned. A segment that the checkpoint lists counts even if its file is lost. The gap is then refused like any other.
- **Limit.** The loss of whole first segments still looks like pruning once a restarted node has written a checkpoint, whose format has no start of retention. The printed range is true.
- **Test.** `TestReadOnlyArchiveDoesNotTakeLostBatchesForPruned`, `TestReadOnlyArchiveDoesNotTakeLostSegmentForPruned`. `TestKnownIssueLostFirstSegmentLooksPrunedAfterRestart` shows the limit.
- **Cost.** Such a directory needs `--from`, and so does one whose node died between pruning and its next checkpoint.
