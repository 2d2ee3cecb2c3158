# A voter allowed more than the simulator's model of the allowance (open)

Found by a model that ran 5,000 scenarios of `TestHandoverSeeds` at 7b72382f. Seed 502091 fails, with 28 members and lossy links.

**How it showed.** Member 28 prepared the time 24.067 s at 23.868 s, with an anchor of 23.5 s. The oracle allows it 133 ms for queues, and so a time up to 24.018 s.
The time was 200 ms ahead of that member's clock, which is within the bound of 250 ms.

**What is known.** The voters that checked this header had allowances of 125 to 319 ms, and 159 ms suffice. The seed also fails without the change to the latency windows in bda1597d.
A guess, not checked: the voter checks the header when it arrives and then holds it, while the oracle computes the allowance 100 ms later, at the vote.
No fix was attempted, and the oracle is unchanged.

**Test.** `KnownIssueVoterExceedsModeledAllowance` in `internal/lab/sim`.
