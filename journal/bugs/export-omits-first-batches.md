# `export` took lost first batches for pruned ones

Found by a model testing the operator's commands.

- **Symptom.** With a damaged first sector, `export --data-dir` replaced a complete bundle with one that started at batch 10, and exited 0.
- **Cause.** A read-only archive does not know the retention setting, and took its lowest stored batch for the start of retention.
- **Fix.** It takes the start of that batch's segment, because only whole segments are pruned. A segment that the checkpoint lists counts even if its file is lost. The gap is then refused like any other.
  That still missed whole segments once a restarted node had written a checkpoint. So each writer records its retained batch count in the file `settings`.
- **Rejected.** A field in the checkpoint, which earlier releases would take for damage.
- **Second fix.** Without a valid `settings`, as after only an earlier release, that loss has the same bytes as pruning, so the export needs `--from`:
  `cli.ExportWithoutSettingsAndFirstSegmentNeedsFirstBatch`.
- **Test.** `TestReadOnlyArchiveDoesNotTakeLostBatchesForPruned`, `TestReadOnlyArchiveDoesNotTakeLostSegmentForPruned`, `TestLostFirstSegmentIsNotPrunedAfterRestart`, `TestWriterReplacesOutdatedOrDamagedSettings`.
- **Cost.** One atomic write at the first start and after the count changes. A directory that lacks its first retained batches needs `--from`, and so does one whose node died between pruning and its next checkpoint.
