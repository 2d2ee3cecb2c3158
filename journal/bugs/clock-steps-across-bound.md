# Clocks that stepped across the time bound certified a time that none had shown

Found by a model comparing the manual with that of commit 0fbfac0. All clocks stepped to 350 ms slow and then to 1 s fast during one vote, and none came within 310 ms of the certified time.

**Cause.** A member checks each side of the bound at a separate reading, so that it can wait for a postdated header. It assumed that the clock passed through the bound in between.

**Fix.** A member refuses the header if a reading is beyond the bound, and the wall clock has gained at least the bound on the monotonic clock since the previous reading.
The oracle now requires an instant at which each voter's clock was within the bound. On four real processes, 8 of 8 such times were certified before the fix, and none after it.

**Rejected.** One reading for both sides: a process that is descheduled during its wait would refuse a right time.

**Test.** `sim.ClockThatStepsAcrossTimeBoundPreparesNothing`.

**Cost.** Such a step costs an attempt.

**Clocks that enter the bound in turn.** Clocks that stepped into the bound and out again, one after another, still certified a time that their median never came within 310 ms of.
The argument that no fix exists had overlooked the monotonic clock, which shows each step between two readings. A member now holds the header against the slowest and the fastest of its clock's offsets in that attempt (`sim.ClocksThatEnterTimeBoundInTurnDoNotWidenIt`).
A correction of the clock can cost that attempt.

**Open.** A signer cannot know what its clock does after it has signed, and each clock could be right exactly when it is read. `sim.KnownIssueClocksAreWrongBetweenReadings` shows it.
