# A retired key moved a node

**Found** by a model testing key rotations. A member's node was down at its handover. A process with the retired key linked within the grace period, and every node stored its address.

**Cause.** A record by a past key was accepted whenever it was later than the one held. Only a record by the new key excluded it, and a stopped node signs none.

**Fix.** A key that is retired at the node's head replaces no known address. Refusing every past key was rejected: a node that catches up, or reads its own state file, would lose the records from before the rotation.

**Test.** `membership.RetiredKeyMovesNoNodeAfterHeadReachesHandover`.

**Cost.** A node that is behind the handover cannot date a record, and accepts it until the member signs with its new key. Current nodes refuse it from that node.
