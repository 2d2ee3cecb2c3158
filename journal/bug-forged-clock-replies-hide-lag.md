# Forged clock replies hid a lag

Found by a model reading [the rule for stale answers](stale-answers.md); not run on real processes.

**Symptom.** A member with a slow clock that was linked only to liars served their delayed batches as current.

**Cause.** The median of the clock samples decided whether the clock was trusted. Liars that supplied most samples could thus grant trust, although peers were meant only to take it away.

**Fix.** A clock that the samples have shown to be slow stays distrusted until a certified nonce shows it within half the stale timeout. A clock is also suspect without a quorum of links.

**What remains.** A clock that falls behind only while a quorum of links is open, the honest ones answer later than 1 s and liars fill half of every sample. An observer has no samples (`freshness.KnownIssueUnsampledSlowClockHidesEqualLag`). Both need `max_age`.
Confirming every clock by a periodic nonce (reasoned, not built) would leave all nodes stale after a long outage until each has had one certified.

**Tests.** `freshness.OnlyCertifiedNonceClearsSlowClock`, `health.ClockIsSuspectWithoutQuorumOfLinks`.

**Cost.** A member that follows the network over fewer than a quorum of links stamps a nonce in every period.
