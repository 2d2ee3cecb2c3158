# A partition at a handover stopped the network for good

**Found** by a model testing member changes under partitions. Three leavers certified the handover alone. The partition healed 15 s later, and no batch followed, even after a restart of all nodes.

**Cause.** The new set learned the handover by query, but an engine also needs the last `seal_lag` certificates and the frontier before them. Only links carried those, and leavers have none after the grace period. The new set had also deleted the leavers' addresses.

**Fix.** A node whose head has been a handover answers a new query with that chain, also after it has left or restarted. A member whose head is before the latest handover asks the previous set's unlinked members. Hashes link the answer to the trusted handover, so retired keys cannot forge it. Leavers' addresses stay until the next handover.

A longer grace period only moves the limit. Passing the answer through the peers' intake was rejected too: one invalid answer would have made the shared anonymous sender an offender.

**Test.** `cli.NewSetStartsWithoutAnyFrameFromLeavers`, `consensus.OnlyAuthenticHandoverChainMovesEngine`, `membership.QueryMovedLeaverUntilHeadReachesHandover`.

**Cost.** At most four queries every two periods while a member is behind a handover. Earlier releases do not answer.
