# A node's head was behind its own archive

Found by a model testing storage faults. After a kill of all nodes, deleted vote logs and `recover`, the network stalled
two batches below its archives. After a kill, a departed member's node answered 503 for its last 11 to 17 batches.

**Cause.** The head came from a checkpoint up to 16 batches old. The archived round certificates then put the member in
a later round, without the headers that would justify a proposal.

**Fix and cost.** Those of [the second batch 1](restore-forks-history.md).

**Test.** `sim.RecoveredClusterContinuesAfterItsArchive`, with the old checkpoint.
