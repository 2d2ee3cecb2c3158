# An old clock sample kept a lagging node current

Found by a model testing the [fix for slow clocks](unsampled-slow-clock-hides-lag.md). A node received packets 4 s late, and the other clocks then stepped 4 s forward.
It answered with an old batch as the latest.

**Cause.** A clock reply that takes over 1 s is no sample, and only a new sample replaces the peers' median. By the median from before the step, the delayed certificates seem recent.

**Fix.** A clock request without a reply after 1 s, by the monotonic clock, causes a request to 31 peers. If most of those are late too, the samples no longer show a certificate's age,
and the node behaves like one that never had a sample. That ends when half of a burst reply in time. Voting and `clock_offset_ms` are unchanged.
On four real processes, 63 of 80 answers were old before the fix, and none after it.

**Rejected.** Dropping only the samples that a slow reply contradicts: the old sample is consistent with a delay in the other direction.

**Tests.** `node.OldClockSampleDoesNotKeepLaggingNodeCurrent`, `node.ClockSamplesAreTrustedAgainDespiteSilentMinority`.

**Cost and limits.** A node whose round trips grow beyond 1 s needs its peers' reports, even if only its output is late. A silent peer can cause 31 requests in place of one.
If the delay and an equal step begin together, the node notices only after its next request: the test allows 18 periods.

**Short periods.** A model testing the fix found it ineffective at 100 ms: the next request replaced the deadline before it passed. Requests are now over a second apart. `node.OldClockSampleIsDistrustedAtShortPeriod` shows it.
