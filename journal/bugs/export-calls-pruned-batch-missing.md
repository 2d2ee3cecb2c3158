# An export of a pruned batch said that the node was fetching it

Found by a model checking recorded histories of nodes that prune.

- **Symptom.** `GET /v1/export` of a pruned batch with `checkpoint_batch` got 503 `catching-up` for good. Without that parameter it got 410.
- **Cause.** The path to the checkpoint was built before the range was checked, and its error does not tell a pruned batch from a gap.
- **Fix.** A pruned range is refused first.
- **Test.** `audit.ExportOfPrunedBatchReportsPruning` fails without the fix.
- **Without `from`.** A model testing that fix got 404 `invalid range` for a pruned `to` or `checkpoint_batch`, because the default of `from` was later. That is now 410 too, in the same test.
  `export --data-dir` still calls a pruned batch missing, because a read-only archive reports no pruning.
- **Open.** Both are refusals with a wrong reason, found by a model that exported ranges around the start of retention. No fix was attempted, for lack of time.
  - `export --data-dir` opens the archive without the retention, so it reports a gap or an invalid range: `cli.KnownIssueOfflineExportMisreportsPrunedBatch`.
  - The default of `from` moves to the next segment before a checkpoint deletes the previous one. Until then, a `to` in that segment is neither pruned nor in order, and gets 404: `audit.KnownIssueExportCallsStoredBatchInvalidRange`.
