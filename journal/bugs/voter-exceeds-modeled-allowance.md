# The simulator's oracle did not see the commit votes of a group's only collector

Found by a model that ran 5,000 scenarios of `TestHandoverSeeds` at 7b72382f. Seed 502091 failed, with 28 members and lossy links.

**How it showed.** Member 28 prepared the time 24.067 s at 23.868 s, with an anchor of 23.5 s. It had a queueing delay of 66 ms, and so an allowance of 199 ms.
The oracle justified 44 ms and 133 ms. The time was 200 ms ahead of that member's clock, which is within the bound of 250 ms.

**Cause.** The voter was right, and the oracle wrong. The oracle timed a commit vote from its first message to a peer. Member 28 was the only member of its group, so its commit votes went
to its own collector, and left it only inside sums. The oracle had 8 samples for it, all from skip votes, of at most 76 ms. The member had 45, and the longest of its last eight were 127, 123 and 94 ms.
The first guess, that the voter had checked the header 100 ms before the oracle did, was wrong.

**Fix.** The product is unchanged. The oracle also starts the interval when it can tell that the vote is due: it is logged, its header has arrived, and the member's clock shows the header's time.
The formula for the allowance is the same. The check that no commit vote leaves early had the same gap, and now also covers a sum that includes its sender's vote.

**Tests.** `OracleTimesCommitVotesOfOnlyCollector` and `SeedWithOnlyCollectorPasses` in `internal/lab/sim`. Both fail without the fix.
