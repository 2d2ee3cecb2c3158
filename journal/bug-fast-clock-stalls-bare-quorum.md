# One fast clock stalled a bare quorum for minutes

**Found** by a model testing clock faults on real processes: 4 of 13 members down, and one clock 1.8 s ahead.

**Symptom.** No batch for the remaining 116 s of the run.

**Cause.** A coordinator dated its header for its own clock, so only the fast member proposed a time that it accepted itself. The others waited for that time in one attempt of eight.

**Fix.** From the fifth attempt, the coordinator dates the header for the fastest selected clock, which it estimates from the anchor's time and arrival, and at most the quorum's round trip, because a faulty member can inflate its own. The allowance still limits that time.
Earlier attempts are unchanged, so a liar's anchor delays no healthy batch.

**Not built.** Extending each deadline by the wait for the proposed time would let a lying coordinator hold a round for the whole allowance. A batch therefore still waits for an attempt with the long timeout.

**Cost.** After four failed attempts, a selected liar's anchor can postdate a header by up to the allowance, as a lying coordinator could.

**Test.** `sim.BareQuorumWithOneWrongClockCertifiesBatches`, whose longest gap was 103 s without the fix.
