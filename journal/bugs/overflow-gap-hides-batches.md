# A gap in the overflow log hid the later batches from an import

Found by a model testing the [restoration of the overflow log](start-ignores-overflow-log.md).

- **Symptom.** Downtime on a full disk left batches up to 174 and 226 to 296 at the only surviving member. An import from it exited 0 at batch 174. After `recover`, the others certified those batches again, and all halted on a fork.
- **Cause.** The engine passes a gap only with the history tree's frontier, which the log lacks, and the status showed the engine's batch.
- **First attempt.** Only the status reported the log's batch, so the import failed, but `recover` after it still forked.
- **Fix.** A start adds the log's certificates to the archive, which holds them in memory until it can write them. The engine, clients, peers and `export` all read them there.
- **Limit.** If no member has the gap's batches or the history tree after them, the network stalls, and `import` reports that.
- **Test.** `node.BatchesAfterOverflowGapAreServed`.
- **Cost.** A start syncs a log that is not empty.
