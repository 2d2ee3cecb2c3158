# A long period hides a pause

Found by a model testing pauses.

**How it showed.** At a period of 4 s, a node that had been paused for 12 s took no new horizon.

**Cause.** An idle engine ran only every two periods, so its pause limit was four periods.

**Fix.** The engine runs at least every 2 s, and the limit is 5 s at every period.

**Test.** `sim.LongPeriodNeedsRecoveryOnlyAfterPause`.

**Cost.** One wake-up every 2 s.
