# A wide time bound turned small faults into long stalls

**Found** by a model testing the accepted range of `--max-time-error` on real processes.

**Symptom.** With a bound of 60 s, one paused member of 4 stopped all batches for 42 s. With 20 s, a coordinator with a fast clock stopped them for 10 s.

**Cause.** The base allowance was half the bound. The longer timeouts are 0.7 allowances, and a coordinator may postdate its header by one. Only version 1 needs that, because it declares its delay through the bound.

**Fix.** In version 2 the bound counts for the base allowance only up to the period or 250 ms. No default changes.

**Wrong guess.** Limiting the largest allowance too looked simpler. A member prepares a late header only within the allowance of its time, so a quorum that needs a clock 20 s behind would never have certified. The allowance still doubles up to half the bound.

**What remains.** Version 1 is unchanged: `KnownIssueWideBoundOfVersion1StretchesStalls`.

**Cost.** A quorum whose clocks span much of a wide bound needs more attempts for [its first batch](slow-clock-slows-bare-quorum.md).

**Tests.** `sim.WideTimeBoundStretchesNoTimeout` (61 s without the fix), `sim.FastCoordinatorHoldsNoBatchForHalfAWideBound` (30 s), `sim.QuorumThatSpansAWideBoundCertifiesBatches`.
