# A shared forward step of the clocks stops batches for 60 s (open)

Found by a model that [compared the promises with an earlier release](weakened-promises.md).

- **How it shows:** all clocks step forward by over 5 s, and no batch follows for a minute although they agree.
- **Cause:** a member cannot tell a correction from a bad time source, whose certified future time would stop the chain until that date.
- **Fix:** none was attempted. Any wait that is shorter than the source's error certifies it.
- **Test:** `sim.KnownIssueSharedClockStepStopsBatches`.
