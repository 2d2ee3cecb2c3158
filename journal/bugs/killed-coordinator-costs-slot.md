# A killed coordinator cost a slot at a round trip of 220 ms

Found by a model testing rounds on an emulated network: 11 of 62 kills.

**Cause.** A link that was lost after the round's start was left to the timeout. That and the trips of the complaint and the skip vote filled the period.

**Fix.** A member that has no proposal complains as soon as it loses the coordinator's link. A skip vote at that point would forbid its commit vote in a round that collectors can still finish.

**Wrong first result.** The simulator reports a closed link without the path's delay, so the complaint overtook a proposal in flight, and the fix seemed to cost slots.
With the delay modelled and syncs of up to 25 ms, 2 of 50 instants of the kill cost a slot without the fix, and none with it. With syncs of up to 40 ms,
17 cost one either way: four trips and three such syncs leave the period no slack.

**Tests.** `sim.KilledCoordinatorCostsNoSlotAtLongRoundTrip`, and the case "unlinked after the start" of `pacemaker.RulesFireAtTheirDeadlines`, which now expects the complaint at once.

**Cost.** None; a complaint binds nobody.

**Second cause.** On real processes, 2 of 140 kills still cost a slot. In a repetition that recorded the instants, such a kill came one trip before the next round's start.
Members that lost the link just before the start only skipped, and the others only complained. Neither reached its threshold before the timeout.
A member now also complains if it lost the link within a delay bound before the start. `sim.LinksLostOnBothSidesOfRoundStartCostNoSlot` forces each split.

**Open.** With syncs of up to 30, 35 and 40 ms, 0, 1 and 16 of 50 simulated instants cost a slot. Rounds then already fill the period, and a skipped round adds at least a sync and a trip.
With three real clusters on two cores, 8 of 28 kills cost a slot if the previous batch had overrun its own by more than 60 ms, and none of the other 107.

`sim.KnownIssueKilledCoordinatorCostsSlotWithSlowSyncs` shows what remains, at syncs of up to 100 ms.
