# One lost recent batch blocks a restored network

Open. Found by a model testing recent fixes.

- **Symptom.** The only observer had lost the parent of its latest batch. The network that was restored from it never resumed, and `import` reported only one missing batch.
- **Cause.** The next headers record the seals of the last `seal_lag` batches, so the engine adopts a head only with all their certificates.
- **Partial fix.** `import` says that a node cannot continue from that archive (`observer.ImportReportsMissingOpenBatch`).
- **Rejected.** Continuing before the gap gives later batches two leaders.
- **Failed attempt.** Letting `selectJump` adopt a head with fewer than `seal_lag` certificates makes the test's network resume, and voids the lost batch's seal. It was not kept, for a reason read from the code and not run:
  a node cannot tell a batch that is lost everywhere from one that only it lacks, or that a liar has omitted from a chain. Without that header `VerifyDue` refuses the valid seal, so the node refuses honest proposals and anchors, and enough such nodes void a stored seal.
  A fix is possible, but needs the members' agreement that the batch is lost, in nodes and signers. That was not built.
- **Test.** `TestKnownIssueLostOpenBatchBlocksRestore`.
