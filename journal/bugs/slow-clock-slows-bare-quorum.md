# A slow clock within a wide bound cost several attempts at every batch

Found by a model testing the [fix for wide time bounds](wide-time-bound-stalls.md), which caused it.

**How it showed.** With a bound of 60 s, a bare quorum that needed a clock 3 s behind had gaps of up to 6.9 s, twice those of format version 1.

**Cause.** A member prepares a late header only within the allowance of its time. The allowance started at 250 ms again with each batch.

**Fix.** If a batch that the member prepared has needed a grown allowance for its clock, it keeps that distance for the next. The first batch within the base allowance ends that, so a lying coordinator gains nothing beyond its own term.

**Test.** `sim.SlowClockWithinWideBoundCostsBareQuorumOnlyItsLag`: 3.3 s, against 3.0 s in version 1.

**Open.** The first batch still takes those attempts, because a lag of the own clock looks like a postdated header until a quorum has certified one: `sim.KnownIssueSlowClockWithinWideBoundDelaysFirstBatch`.

[Discarding an outage's samples](outages-stretch-timeouts.md) cut that first gap: in five seeds it is at most 4.4 s instead of 6.6 s with a lag of 3 s, and 2.4 s instead of 4.0 s with 1 s (`sim.SlowClockWithinWideBoundLeavesNoLongTimeout`).
