# A restored network never resumed without every batch

Found by a model testing the operator's procedures.

- **Symptom.** After backup, `import` and `recover`, no batch was certified if every member pruned, or if the observer had lost one old batch. In the first case `import` exited 0.
- **Cause.** The next header needs the frontier of the history tree. Without a checkpoint, a node computed it from all batches, and `import` copied no node of that tree.
- **Fix.** While that frontier is missing, `import` and observers take it from the history proof of a short bundle, and compare it with the history root of a stored header. `import` exits 1 if it stays missing.
  The archive also takes the hash of a single missing batch from its child.
- **Rejected.** A new route, which sources of earlier releases would lack.
- **Second fix.** One lost batch among the last 42 made the source refuse that bundle. A second request covers the last 42 consecutive ones: `observer.ImportRestoresFrontierDespiteLostRecentBatch`.
- **Limit.** Two consecutive lost batches after those still block the restore: `TestKnownIssueTwoLostRecentBatchesBlockRestore`.
- **Tests.** `observer.ImportRestoresFrontierOfMissingBatches`, `observer.ObserverStoresOnlyAuthenticFrontier`, `observer.SingleMissingBatchesLeaveFrontierComplete`.
- **Cost.** While the frontier is missing, one bundle from each source at growing intervals of up to a minute.
