# An export of a pruned batch said that the node was fetching it

Found by a model checking recorded histories of nodes that prune.

- **Symptom.** `GET /v1/export` of a pruned batch with `checkpoint_batch` got 503 `catching-up` for good. Without that parameter it got 410.
- **Cause.** The path to the checkpoint was built before the range was checked, and its error does not tell a pruned batch from a gap.
- **Fix.** A pruned range is refused first.
- **Test.** `audit.ExportOfPrunedBatchReportsPruning` fails without the fix.
- **Without `from`.** A model testing that fix got 404 `invalid range` for a pruned `to` or `checkpoint_batch`, because the default of `from` was later. That is now 410 too, in the same test.
- **Two further wrong reasons,** found by a model that exported ranges around the start of retention:
  - `export --data-dir` reported a gap or an invalid range, because a read-only archive ignored its last writer's retention: `cli.OfflineExportReportsPrunedBatch`.
  - The default of `from` moves to the next segment before a checkpoint deletes the previous one, so a `to` in that segment got 404. The default is now at most `to`, which also
    replaced the special case for a pruned `to`: `audit.ExportServesStoredBatchBeforeRetainedOnes`.
