# A snapshot from just after `recover` got an honest member accused

Found by a model testing restarts. A member ran `recover` on an intact log, was snapshotted, and voted. Booted from that snapshot, it signed after `q - 1` replies and contradicted a lost vote.

**Cause.** The accepted risk was in the log alone, and confirmed it without a marker.

**Fix.** `recover` writes a marker. A start that does not match it revokes the risk durably, or a later floor would reinstate it. A recreated log is then lost again:
as a merely unconfirmed log it would no longer wait for all members before batch 1. The marker is named after the log's directory until the start renames it,
because a member without its handovers may not know its owner key.

**What remains.** A process that can open no marker still honours the risk, or it could never leave a stall.

**Test.** `signer.SnapshotDoesNotKeepAcceptedRisk`.

**Cost.** `recover` must be repeated after a reboot that precedes the next prepare vote. A container must share its `/dev/shm` with `recover`.
