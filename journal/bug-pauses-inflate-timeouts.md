# A bare quorum resumes late after repeated pauses

Open. Found by the simulator, in one of 30,000 scenarios, and traced by a model on commit a5c6ce3f.

**How it showed.** After frequent pauses and partitions, three honest members of four spent 2 to 10 s on each round, and had no batch within 24 s.

**Cause.** Two members had timed their skip votes across the pauses of the third, which keeps its links. Two such samples count as latency, so their phase timeout was 2 s. The third had no such sample, and kept 90 ms.
The two waited 10 s for a silent coordinator. The third then skipped each round before its prepare certificate, and so could not commit. Such a round has neither a commit nor a skip certificate, so nobody got a new sample.
A prepare certificate discards the skip samples, but the backoff still left the two at 500 ms.

**Not built.** A member could double its timeout after each premature skip vote, but lying coordinators can cause those, and would stretch their own rounds. Ignoring the samples would stall a network that really is that slow.

**Test.** `sim.KnownIssueBareQuorumResumesLateAfterPauses`. Two pauses of 4 s leave a gap of up to 13 s, and one leaves none.
