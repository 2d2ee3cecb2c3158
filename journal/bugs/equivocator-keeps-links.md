# A proved equivocator kept over half of its links

**Found** by a model comparing a changed test with its earlier limit.

**Symptom.** Among 120 simulated members, one of 12 proved equivocators kept up to 77 of its 108 links.

**Cause.** The restricted members share a pool of 16 frames a second, which is meant for those that run the honest software again. One flooder could take all of it, and the same ones won it at most nodes.

**Fix.** A restricted member is also expelled above an honest member's rate on such a link, 4 frames a second after a burst of 32. In 8 seeds the most links of one equivocator fell from 77 to 48. Those are the exempting nodes and the collectors.

**Cost.** An accused member that fetches much history is expelled by more nodes. About 32 nodes still never restrict it.

**Tests.** `sim.ProvedEquivocatorsLoseMostLinksAndStillFollowTheChain`, `admission.ExpelAccusedMembersThatSendMoreThanFollowingTakes`.
