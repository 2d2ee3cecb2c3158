# Time requests waited for their refusal while clocks disagreed

**Found** by a model, in one run of 300 members with 99 liars: a quarter of the requests waited 2.6 s.

**Cause.** A node refuses at once in a known stall, unless its reason is `network_delay`. The reason was that of the latest failed attempt, and a header from a liar or a slow clock looks delayed.

**Fix.** `clock_disagreement` holds for the batch's next 8 rounds.

In the simulator, with 31 members, skewed liars and clocks 1 s apart each way, `network_delay` fell from 26% of the samples to none. With liars that also propose distant times it fell from 61% to 26%, which was not traced.
With clocks hours apart it did not appear before the fix either, so the run of 300 members itself was not reproduced.

**Cost.** On a slow network, a lying coordinator's notice now sets the wrong reason for up to 8 rounds instead of one.

**Test.** `sim.StaleHeadersOfLiarsHideNoClockDisagreement`.
