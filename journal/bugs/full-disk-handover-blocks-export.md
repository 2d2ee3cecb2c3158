# A handover on a full disk blocked the final export

Found by a model testing recent fixes.

- **Symptom.** `export --data-dir` failed for a node whose disk was full during a member change.
- **Cause.** The vote log held certificates of the new member set, but `handovers.log` could not grow.
- **Fix.** The [overflow log](export-omits-logged-batches.md) also holds the handovers that are not durable yet.
  With `--to` or `--checkpoint-batch` beyond the archive, the bundle ends at most 8 batches later, and before any gap in the logs.
- **Test.** `cli.ExportIncludesHandoverThatOnlyOverflowLogHolds`.
- **Cost.** That of the overflow log.
