# A gap in the overflow log hid the later batches from an import

Found by a model testing the [restoration of the overflow log](bug-start-ignores-overflow-log.md).

- **Symptom.** Downtime on a full disk left batches up to 174 and 226 to 296 at the only surviving member. An import from it exited 0 at batch 174. After `recover`, the others certified those batches again, and all halted on a fork.
- **Cause.** The engine passes a gap only with the history tree's frontier, which the log lacks, and the status showed the engine's batch.
- **Fix.** The status reports at least the log's last deliverable batch, so the import exits 1 and names it. The log keeps the batches that the engine has not reached.
- **Open.** The node answers 503 for those batches until a peer closes the gap, and `recover` after the failed import still forks. Logging the frontier needs a new record type, and was not attempted: `TestKnownIssueBatchAfterOverflowGapIsNotServed`.
- **Test.** `node.StatusReportsBatchAfterOverflowGap`.
- **Cost.** The status of a node that is catching up can name a batch that it does not serve yet.
