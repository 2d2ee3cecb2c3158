# One fast clock stalled a bare quorum for minutes

**Found** by a model testing clock faults on real processes: 4 of 13 members down, and one clock 1.8 s ahead.

**Symptom.** No batch for the remaining 116 s of the run.

**Cause.** A coordinator dated its header for its own clock, so only the fast member proposed a time that it accepted itself. The others waited for that time in one attempt of eight.

**Fix.** From the fifth attempt, the coordinator dates the header for the fastest selected clock, which it estimates from the anchor's time and arrival, and at most the quorum's round trip, because a faulty member can inflate its own. The allowance still limits that time.
Earlier attempts are unchanged, so a liar's anchor delays no healthy batch.

**Not built.** Extending each deadline by the wait for the proposed time would let a lying coordinator hold a round for the whole allowance. A batch therefore still waits for an attempt with the long timeout.

**Cost.** After four failed attempts, a selected liar's anchor can postdate a header by up to the allowance, as a lying coordinator could.

**Test.** `sim.BareQuorumWithOneWrongClockCertifiesBatches`, whose longest gap was 103 s without the fix.

## Near the limit (open)

Found by a model that tried further offsets on real processes, with 2 of 7 members down. At 2.0 s the gaps were 39 to 72 s, and at 2.1 and 2.2 s no batch came in 96 s. The promise covers 2.25 s.

**Cause.** Anchors that are over the time bound apart wait one phase timeout for closer ones, 250 ms in the backoff. The header's time is at most the allowance after their median, so that age counts against the fast clock.

**Failed attempt.** A build skipped that wait from the fifth attempt on. In the simulator, with 7 and 13 members and three seeds, the longest gaps at 2.1 to 2.24 s fell from the whole 2 minutes only to between 9 s and 2 minutes, and mostly exceeded a minute.
Probably the others' wait for the proposed time then outlasts most attempts, which is the deadline that was not built above. The change was dropped.

**Test.** `sim.KnownIssueFastClockNearLimitStallsBareQuorum`.
