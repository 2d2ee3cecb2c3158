# A restarted node serves its last batch before a sync

Open. Found by a model reading the start of a node, and shown only in a test.

**Cause.** A killed process may have written a batch without syncing it. Its successor cannot tell, and serves the whole archive at once.
A power loss before the first sync of the new process can then remove a delivered batch from that disk. Earlier batches are in a quorum's vote logs.

**Failed attempt.** A sync before the API starts kept a node with a blocked disk from starting, which `node.FetchMissedBatchesDuringSlowCheckpoint` forbids.
Not tried: answering 503 for that batch until the first sync. A node with a failing disk would then withhold a batch that it had delivered.

**Test.** `TestKnownIssueRestartedNodeServesLastBatchBeforeSync`.
