# A node that retains everything could not prove its batches among pruning peers

Found by a model testing the operator's tools.

- **Symptom.** After a restore with `retained_batch_count = 0`, an export with a distant checkpoint always got 503 if every peer had pruned.
- **Cause.** The node requested the [frontier](pruned-history-never-repaired.md) only at its own start of retention, batch 1.
- **Fix.** It examines the first segment boundary in each run of stored batches, which also covers a gap from long downtime. Observers and `import` share that search.
- **Test.** `replica.UnprunedNodeFetchesFrontierOfBatchesThatPeersPruned`.
- **Cost.** One request in each period while such a frontier is missing.
