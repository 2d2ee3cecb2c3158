# A snapshot from just after `recover` got an honest member accused

Found by a model testing restarts. A member ran `recover` on an intact log, was snapshotted, and voted. Booted from that snapshot, it signed after `q - 1` replies and contradicted a lost vote.

**Cause.** The accepted risk was in the log alone, and confirmed it without a marker.

**Fix.** `recover` writes a marker. A start that does not match it revokes the risk durably, or a later floor would reinstate it. A recreated log is then lost again:
as a merely unconfirmed log it would no longer wait for all members before batch 1. The marker is named after the log's directory until the start renames it,
because a member without its handovers may not know its owner key.

A process that could open no marker still honoured the risk at first. It now needs the [locked marker](recover-misses-marker.md) of a `recover` that is still running.

**Test.** `signer.SnapshotDoesNotKeepAcceptedRisk`, `SnapshotDoesNotKeepAcceptedRiskWithoutMarker`.

**Cost.** `recover` must be repeated after a reboot that precedes the next prepare vote.
