# An old clock sample keeps a lagging node current

Open. Found by a model testing the [fix for slow clocks](bug-unsampled-slow-clock-hides-lag.md). A node received packets 4 s late, and the other clocks then stepped 4 s forward.
It answered with an old batch as the latest.

**Cause.** A clock reply that takes over 1 s is no sample, and only a new sample replaces the peers' median. By the median from before the step, the delayed certificates seem recent.

**Fix.** None has been attempted.

**Test.** `node.KnownIssueOldClockSampleKeepsLaggingNodeCurrent`.
