# A killed coordinator cost a slot at a round trip of 220 ms

Found by a model testing rounds on an emulated network: 11 of 62 kills.

**Cause.** A link that was lost after the round's start was left to the timeout. That and the trips of the complaint and the skip vote filled the period.

**Fix.** A member that has no proposal complains as soon as it loses the coordinator's link. A skip vote at that point would forbid its commit vote in a round that collectors can still finish.

**Test.** The case "unlinked after the start" of `pacemaker.RulesFireAtTheirDeadlines`, which now expects the complaint at once.

**Cost.** None; a complaint binds nobody.
