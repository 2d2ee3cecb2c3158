# A bare quorum resumes late after repeated pauses

Open. Found by the simulator, in one of 30,000 scenarios, and traced by a model on commit a5c6ce3f.

**How it showed.** After frequent pauses and partitions, three honest members of four spent 2 to 10 s on each round, and had no batch within 24 s.

**Cause.** Two members had timed their skip votes across the pauses of the third, which keeps its links. Two such samples count as latency, so their phase timeout was 2 s. The third had no such sample, and kept 90 ms.
The two waited 10 s for a silent coordinator. The third then skipped each round before its prepare certificate, and so could not commit. Such a round has neither a commit nor a skip certificate, so nobody got a new sample.
A quick prepare phase discards those samples, but the long waits precede it.

**Failed attempts,** in the simulator. The gap after two pauses was 13.1 s before.

| Rule | Gap | Why it was dropped |
| --- | --- | --- |
| Time a skip quorum only from a complaint certificate | 12.5 s | No gain. |
| Keep a skip sample only after a late prepare certificate | 0.8 s | A slow disk that the quorum needs then stopped batches for up to 34 s, which fails `SlowDiskThatQuorumAbruptlyNeedsCostsTimeInProportion`. |
| Otherwise count it only up to three phase timeouts | 0.7 s | Under a packet cap of half the need, the goodput of eight seeds fell from 0.87 to 0.83, and `OverloadCostsOnlyItsShare` failed. The stall at a slow disk grew from 21.5 to 24 s. |

An outage and an abrupt slowdown give the same first samples, so each rule that shortens one stall lengthens the other.

**Not built.** A member could double its timeout after each premature skip vote, but lying coordinators can cause those, and would stretch their own rounds. Ignoring the samples would stall a network that really is that slow.

**Test.** `sim.KnownIssueBareQuorumResumesLateAfterPauses`. Two pauses of 4 s leave a gap of up to 13 s, and one leaves none.

**Without pauses.** Handover seed 200645 with 4 members, at 4fbf1c9d, had repeated restarts and disk failures, and then a `recover`. Two members had phase timeouts of 1.4 and 2 s, and the recovered one 250 ms.
One round took 9 s, and the batches resumed just after the limit of 24 s. How those timeouts grew was not traced.
