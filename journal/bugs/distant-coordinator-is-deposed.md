# A distant coordinator was deposed in its first round

**Found** by a model testing sites on real processes: 18 members at one site, and 2 at 260 ms.

**Symptom.** 4 of 5 terms of a distant coordinator began with a leaderless round.

**Cause.** With sites, a coordinator leaves a group to its collectors. Those counted their network as local, and so forwarded nothing.

**Fix.** A collector on a local network forwards to its near members while the coordinator is distant.

**Cost.** Each collector of that site sends its members a further copy in those terms.

**Test.** `delivery.CollectorOnLocalNetworkForwardsForDistantCoordinator`.
