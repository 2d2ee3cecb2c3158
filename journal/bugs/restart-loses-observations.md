# A restart at the full hour lost that hour's observations

Found by a model following the manual's example of a switch.

**Cause.** An interval was closed only at the next tick, and samples were only in memory.

**Fix.** `observations.unstamped` holds the unstamped intervals and the current one. It is written at a stop, after a stamp, and at the ticks before and after each full hour.

**Rejected.** A write at every tick: a sync every 10 s beside the vote log, to save a partial hour in a crash.

**Test.** `observing.TestRestartLosesNoSampledInterval`.
