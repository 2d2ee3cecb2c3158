# A retired key moved a node

**Found** by a model testing key rotations. A member's node was down at its handover. A process with the retired key linked within the grace period, and every node stored its address.

**Cause.** A record by a past key was accepted whenever it was later than the one held. Only a record by the new key excluded it, and a stopped node signs none.

**Fix.** A key that is retired at the node's head replaces no known address. Nor does a rotated key once the node holds its handover, wherever the head is:
the member signs a new record as soon as it runs. The node's own state file is exempt, and so is a leaver's last key, because a node that catches up may need that leaver.

**Test.** `membership.RetiredKeyMovesNoNodeAfterHeadReachesHandover`, `AddressFromBeforeRotationSurvivesRestart`.

**Open.** To a node that lacks the handover the key is current, so it cannot refuse the record. Nor can it date the record later, and keeps it until the member signs with its new key. Current nodes refuse it from that node.

**Failed attempt.** Dropping, at each handover, the records of the keys that it retires ends `KnownIssueLaggingNodeAcceptsRetiredKeyAddress`, but fails `AddressFromBeforeRotationSurvivesRestart`:
a member that moved and then rotated falls back to its genesis address, and a joiner would have none. Both tests give the node the same inputs, a record and then the handover, and need opposite results.
The signer chooses the record's sequence, and a lagging node receives honest records late too. The wrong address is the smaller harm: no link forms there after the grace period, and the member's first record with its new key replaces it.
