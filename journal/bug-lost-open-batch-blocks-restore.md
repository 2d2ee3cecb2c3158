# One lost recent batch blocks a restored network

Open. Found by a model testing recent fixes.

- **Symptom.** The only observer had lost the parent of its latest batch. The network that was restored from it never resumed, and `import` reported only one missing batch.
- **Cause.** The next headers record the seals of the last `seal_lag` batches, so the engine adopts a head only with all their certificates.
- **Partial fix.** `import` says that a node cannot continue from that archive (`observer.ImportReportsMissingOpenBatch`).
- **Rejected.** Continuing before the gap gives later batches two leaders. Not tried: voiding the seal of a batch without its header, which changes the engine's invariant and may void an acknowledged seal.
- **Test.** `TestKnownIssueLostOpenBatchBlocksRestore`.
