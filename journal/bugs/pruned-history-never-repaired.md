# A pruning node lost its history proofs for good

Found by a model testing disk faults and outages.

**Symptom.** After the loss of `history`, or an outage across a segment boundary, an export with a checkpoint always got 503.

**Cause.** The tree nodes above pruned batches cannot be recomputed, and nothing fetched them.

**Fix.** The node asks one peer in each period for the frontier before its oldest retained batch, and checks it against that batch's history root. The engine's own frontier does not do: it has merged the needed nodes.

**Test.** `replica.PruningNodeFetchesOnlyAuthenticFrontier`.

**Cost.** Two message kinds, which older nodes drop. The repair needs one upgraded peer that has those nodes.
