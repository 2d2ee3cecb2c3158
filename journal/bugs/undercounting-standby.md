# A standby that lacked addresses never got the lease

Found by a model testing the remote signer. A stall lasted although the standby would have completed a quorum.

**Cause.** A standby counts only the nodes whose addresses it knows, and a stall passed the lease only to one that counted a quorum, or more than an isolated holder.

**Fix.** An isolated holder gives way to any standby after four stall timeouts.

**What remains.** A holder that reaches more than `f` members but no quorum keeps the lease. Its standby reports the same as one on the holder's side of a partition,
which would never become current, so a pass would [end the firm's leaderless reports](lease-in-stall.md). The holder [relays the addresses](new-standbys-count-no-quorum.md) that it can learn. Relaying them through third members has not been tried.

**Failed attempt.** Giving way after four stall timeouts whenever the holder lacks a quorum ends the known issue, and fails `StallMovesLeaseByReach/no_quorum` and `HealDoesNotMoveLeaseBeforeRoundsCanResume`.
The signer has the same reports in every even partition. There the lease would then move each minute, and the firm would stop reporting leaderless rounds, which is promised without a condition.

**Tests.** `signer/remote.StallMovesLeaseByReach`, `KnownIssueUndercountingStandbyNeverGetsLease`.

**Cost.** The lease of a firm whose nodes are all isolated moves about once a minute.
