# With remote signers, a power loss lost delivered batches everywhere

Found by two models, testing storage and the signer. After a power loss everywhere, runs of 2 to 9 delivered batches existed on no node.

**Cause.** A node synced its archive every 16 batches, and relied on the vote log for the rest. A remote signer releases its
log on its own checkpoint, which holds only the last `seal_lag` batches.

**Fix.** A node syncs each leader certificate at once. With a remote signer it prepares batch B only after the sync of
batch B - `seal_lag`. So for the highest certified batch, a quorum has everything before the last `seal_lag` in its archives,
and the rest at its signers. Skip and commit votes do not wait for a sync.

The sync covers only the batch files, so it does not queue behind a checkpoint's other syncs. The kernel reports a failed
write-back once, so the archive passes a failure that a checkpoint saw on to the next such sync.

**Rejected.** A longer signer checkpoint only moves the limit.

**Tests.** `signer/remote.NodesWithFullDisksStopVotingBeforeSignersDropBatches`, `archive.SyncBatchesReportsFailureThatCheckpointSaw`.

**Cost.** One sync for each batch. With a remote signer, a node whose sync takes over `seal_lag` periods misses votes.
