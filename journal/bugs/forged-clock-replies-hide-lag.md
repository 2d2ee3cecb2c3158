# Forged clock replies hid a lag

Found by a model reading [the rule for stale answers](../decisions/stale-answers.md); not run on real processes.

**Symptom.** A member with a slow clock that was linked only to liars served their delayed batches as current.

**Cause.** The median of the clock samples decided whether the clock was trusted. Liars that supplied most samples could thus grant trust, although peers were meant only to take it away.

**Fix.** A clock that the samples have shown to be slow stays distrusted until a certified nonce shows it within half the stale timeout. A clock is also suspect without a quorum of links.

**The same cause elsewhere.** With a bare quorum of links, liars could fill half of every sample if the honest replies were late. An observer has no samples, and trusted any clock. Trust now needs evidence that liars cannot produce:

- A member needs samples from over `f` other members that do not show its clock to be slow. A peer that is late in a burst loses its earlier sample.
- An observer needs a certified nonce of the last 15 minutes, and renews it every minute. A step back shows against the monotonic clock.

A periodic nonce for members too (reasoned, not built) would let a coordinator keep every restarted member stale by omitting it.

**What remains.** If both clocks stop, as in a frozen virtual machine, and the batches are delayed by as much, all inputs equal those of a run without the stop until the node asks again (`freshness.KnownIssueStoppedClocksHideEqualLag`).
Only a proof for each answer closes that, which is `max_age`. As a default it would let a coordinator [make 100 honest nodes stale](../decisions/stale-answers.md).

**Tests.** `freshness.OnlyCertifiedNonceClearsSlowClock`, `freshness.UnsampledSlowClockHidesNoLag`, `health.ClockIsSuspectWithoutQuorumOfLinks`, `health.LiarsAloneConfirmNoClock`.
`health.ClockStaysConfirmedWhileSamplesExpire` and `freshness.UnsampledClockIsConfirmedOnceAMinute` guard the renewals.

**Cost.** A member with an unconfirmed clock stamps a nonce in every period. It asks every peer once when it first has a quorum, and with 300 members about 1.5 a second instead of 0.25 (computed).
An observer is current about two periods later, and never if no source serves the time, as behind three other observers, for which a receipt has no room.
The first version relayed the nonce like a client's, which also excluded the third observer of a chain, and sources of commit 0fbfac0 (`observer.ThirdObserverOfChainBecomesCurrent`).
