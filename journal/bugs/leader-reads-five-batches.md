# Liars made a leader read five batches' worth of runs

Found by a model testing a gateway's limits. The bound had been two batches before the budget was split by size.

- **How it showed:** 12 liars of 37 made a leader read 2.5 batches. By calculation, 99 reach five.
- **Cause:** each power of two had a budget of its own, and there was no total.
- **Fix:** what runs exceed `L / (f + 1)` by shares one budget of `L`, of which each takes at most a quarter of the rest. So `f` liars stay below `2L`.
- **Not chosen:** one budget for all runs above `L/n`. Four liars then limit each of 300 firms to 28 kB, which was the earlier bug.
- **Test:** `leader.LiarsMakeLeaderReadAtMostTwoBatchesAndLeaveRoomForSmallerRun`. `leader.FloodOfLargeRunsAdmitsSmallerRunAboveEqualShare` required 2.06 batches from `f` members, and now has two runs of `L/4` instead of four.
- **Cost:** of 40 members, only two can send a run of `L/4` for one batch. A dozen flooding liars of 300 limit a run to about 150 kB, where that took about 40. The floor under 99 is still 64 KiB.
- **What remains:** that floor, which `leader.KnownIssueFloodOfRunsLimitsHonestRun` shows. It is above the promised `1/n`. A leader cannot tell a liar's run from an honest one before it has read that.
