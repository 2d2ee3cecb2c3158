# `recover` exited 0 without effect

Found by a model testing restarts. Only the node had `LAKETON_MARKER_DIRECTORY`, and the stall went on. Another user or a container's `/dev/shm` did the same.

**Cause.** `recover` left its [marker](snapshot-keeps-accepted-risk.md) in its own tmpfs, and the node revoked the risk in silence.

**Fix.** Each start records its marker directory, file system, user and boot in `marker-location.json`. `recover` uses that directory if it shares it.
Otherwise it writes the marker beside the log, holds a `flock` on it, and waits for the start. A start accepts that file only while it is locked, and removes it.
A lock is visible across users and containers, and is in no disk snapshot.

Without a record of this boot, `recover` cannot tell a container from a restored machine, whose procedure must not block. It then prints the condition and names `--wait`.
A start that revokes a risk logs an error.

**Rejected (reasoned, not built).** A boot id or an expiry in the log: a volume can be rolled back under a new container on the same boot, at once.
A flag of `run`: left in a unit file, it would accept the risk at every start.

**Tests.** `signer.AcceptedRiskReachesRecordedMarkerDirectory`, `AcceptedRiskWaitsForStartWithOtherMarkerLocation`, `MissedRiskMarkerIsReportedAndWaitingDeliversIt` and `.ci/steps/container`.

**Cost.** One unsynced file at each start. In a container, the node must start while `recover` runs.
