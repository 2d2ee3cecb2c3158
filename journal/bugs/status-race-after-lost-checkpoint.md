# A test read the status before the last batch was synced again

CI failed once in `TestRecoveredNodesContinueAfterArchiveWithoutCheckpoint`: a restarted node reported batch 19 after it had delivered 20. That looked like a loss.

- **Cause.** Without a checkpoint, a node cannot know that its last batch is durable, and withholds it until the next sync, as `TestRestartedNodeWithholdsLastBatchUntilSync` requires. The test took the first status, which can precede that sync if batch 20 is the node's last.
- **Evidence.** Making that batch the last did not reproduce it in 10 runs. With a sync of 200 ms as well, the status was one batch behind, with `catching_up`, in 4 of 4 runs, and the node then served the batch alone each time.
- **Fix.** The test now always takes the last delivered batch. The lone node must be past its round, must not deny it, and must serve it with the same hash. The product is unchanged.
