# `checkpoint` went back to a retired member set, and `members rotate` panicked behind one

Found by a model testing the operator's tools.

**Cause.** The command ignored whether a node was current, and what the replaced file held. `mapKeysToMembers` read member set 0, which a checkpoint omits.

**Fix.** It waits up to 10 s for the latest batch of a current node, and never replaces a later set of the same network. `rotate` starts at the first trusted set.

**Tests.** `cli.TestCheckpointNeverReturnsToRetiredSet`, `TestRotateAcceptsCheckpointFile`. The node in `TestCacheNeverChangesVerdict` now has a batch.

**Cost.** No checkpoint can be made during an outage.
