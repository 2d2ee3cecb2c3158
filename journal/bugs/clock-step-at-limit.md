# A clock step of exactly 5 s flooded the peers

Found by a model testing 300 members with stepped clocks.

**Symptom.** One node sent over 80,000 recovery requests, was expelled, and got proofs up to 52 s late.

**Cause.** `ClockGuard` had one threshold for a step and for its undoing. The jitter between the two clock readings crossed it repeatedly, and each crossing began a recovery.

**Fix.** A step counts as undone only at a gain of 4 s or less.

**Test.** `voter.JitterAroundTheLimitIsOneStep`.

**Cost.** A step that is corrected only to between 4 and 5 s keeps its hold until a certified time confirms it, or for 60 s.
