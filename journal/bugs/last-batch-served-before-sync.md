# A restarted node served its last batch before a sync

Found by a model reading the start of a node, and shown only in a test.

**Cause.** A killed process may have written a batch without syncing it. Its successor served the whole archive at once.
A power loss before the first sync of the new process could then remove a delivered batch from that disk. Earlier batches are in a quorum's vote logs.

**Failed attempt.** A sync before the API starts kept a node with a blocked disk from starting, which `node.FetchMissedBatchesDuringSlowCheckpoint` forbids.

**Fix.** Unless the archive's checkpoint lists the last batch, the feed starts one batch earlier. The engine's restoration commits
the last batch again, so the durability gate delivers it like a new one.

**Test.** `node.RestartedNodeWithholdsLastBatchUntilSync`.

**Cost.** After a kill, the node answers 503 for that batch until its first sync or, with a failing disk, until the next batch.
