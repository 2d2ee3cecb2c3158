# Outages stretch the timeout of a paused coordinator (open)

Found by the model that [let skip votes raise the timeout](slow-quorum-member.md).

- **How it shows:** after several outages in which the links stayed up, a paused coordinator stops batches for 2 to 4 s instead of 0.5.
- **Cause:** two delayed skip quorums look like a slow disk, until a quick prepare phase or 64 batches discard those samples.
- **Fix:** none was attempted. Without the samples, a slow disk that the quorum needs stalls it for up to a minute.
- **Test:** `sim.KnownIssueOutagesStretchTimeoutOfPausedCoordinator`.
