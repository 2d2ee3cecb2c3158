# A round trip of 2.4 s stopped all batches

Found by a model testing rounds on an emulated network. A period of 40 ms stalled at 220 ms.

**Cause.** An anchor is a round trip old when its proposal arrives, and the allowance ended at four periods. Every header failed the voters' check of its age.

**Fix.** The allowance keeps doubling up to twice the round trip to the nearest quorum, which `f` liars cannot raise. A quorum may need a more distant member,
so from the 16th attempt one in eight allows for the longest round trip to any member, up to 3 s. The two clock checks on which the time bound rests are unchanged.
Members may now differ on the limit, which can only fail an attempt.

**Rejected, not built.** A higher cap in all late attempts would lengthen the end of every stall on a fast network. The latency of skip certificates
alternates with 0 when one needed member is distant, and heavy loss inflates it.

**Tests.** `sim.RoundTripBeyondFourPeriodsCostsOnlyPace`, `BatchesContinueIfQuorumNeedsDistantMember`. The oracle's check of the time bound is unchanged.
A model reviewing the tests found that its allowance used the longest round trip ever reported, in every attempt, and that no consensus test failed if the most distant member replaced the quorum.
The oracle now applies the rule to each voter's links since the proposal arrived, and `local.MostDistantMemberExtendsOnlyUnestimatedAttemptsOfLongStall` fails on that replacement.

**Cost.** None while round trips are below two periods. A liar that feigns a long round trip triples the timeouts of one attempt in eight from the 16th.
At 2.4 s a batch takes about 30 s. Batches resume only once the new round trip is measured, which without UDP takes the kernel up to five minutes.
