# One liar made a returning gateway serve another stream

Found by a model testing the gateway protocol. A liar answered "pruned, first batch 0". The gateway became `ready` with another stream hash, also after restarts.

The reader took that 0 for an empty disk and stored an old state, but went on from its applied batch. Nothing compared the result with the sealed descriptors.
A report now counts only if it covers the request, and never for a shard. The store refuses an earlier state and any batch but the next.
The reader compares each sealed descriptor with its state and exits on a difference. It does so at the start too, before it serves anything, which finds a directory that an earlier release has forked.

Cost: one hash of the cursors for each batch. Tests: `gateway.ClaimBelowRequestedBatchIsIgnoredAndSkipKeepsStoredBatches`, `gateway.DivergedStoreStopsGateway`.
