# A shared forward step of the clocks stops batches for 60 s (open)

Found by a model that [compared the promises with an earlier release](../decisions/weakened-promises.md).

- **How it shows:** all clocks step forward by over 5 s, and no batch follows for a minute although they agree.
- **Cause:** a member cannot tell a correction from a bad time source, whose certified future time would stop the chain until that date.
- **No fix exists:** in one run a time source is corrected by an hour, and in another it is wrong by an hour for 59 s. Every member has the same clock readings and messages for those 59 s. A header with the new time is a future time in the second run, and one with the old time breaks the time bound in the first. So only refusing is right in both, and a shorter wait only moves the 59 s.
- **Test:** `sim.KnownIssueSharedClockStepStopsBatches`.
