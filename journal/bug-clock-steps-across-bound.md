# Clocks that stepped across the time bound certified a time that none had shown

Found by a model comparing the manual with that of commit 0fbfac0. All clocks stepped to 350 ms slow and then to 1 s fast during one vote, and none came within 310 ms of the certified time.

**Cause.** A member checks each side of the bound at a separate reading, so that it can wait for a postdated header. It assumed that the clock passed through the bound in between.

**Fix.** A member refuses the header if a reading is beyond the bound, and the wall clock has gained at least the bound on the monotonic clock since the previous reading.
The oracle now requires an instant at which each voter's clock was within the bound. On four real processes, 8 of 8 such times were certified before the fix, and none after it.

**Rejected.** One reading for both sides: a process that is descheduled during its wait would refuse a right time.

**Test.** `sim.ClockThatStepsAcrossTimeBoundPreparesNothing`.

**Cost.** Such a step costs an attempt.

**Open.** Clocks that step into the bound and out again, one after another, certify a time that their median never showed, as they would under the rule of 0fbfac0.
A signer cannot read the other clocks at the instant at which it signs, and each could be right exactly when it is read, so no fix exists. `sim.KnownIssueClocksEnterTimeBoundInTurnDuringVote` shows it.
