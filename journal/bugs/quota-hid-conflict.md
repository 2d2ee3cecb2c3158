# A member hid its conflict by exhausting its own quota

**Found by** a model testing the evidence quotas. A member sent 300 valid votes of distant rounds, and then a skip vote for a round whose certificate held its commit vote. No node accused it.

**Cause.** `addStatement` applied the rate limit before it compared. Three other limits had the same flaw: a full queue dropped its oldest statement before the new one
was compared with it, a displaced half was never verified, and any member's flood deleted everyone's oldest statements on disk.

**Fix.** Every statement is compared first. One beyond the rate is verified if it conflicts with a held statement or a retained claim, but is neither stored nor announced.
A half keeps a pointer to its counterpart, so its check outlives the eviction of either. A held statement is written again before its segment can be deleted,
which extends the per-member queues in memory to the disk without a file for each member.

**Failed attempt.** Keeping every conflicting pair made an offender's mutually conflicting forgeries cost a check each: 36 where the test allows under 30.
A pair now ends when one half is invalid, and an offender's statement pairs only with a verified one.

**No fix exists** for halves that are never held at the same time, because storage is finite and a liar can contradict whatever was dropped.
Nor for a half among unlimited forgeries, because only a check of each tells them apart.

**Tests.** `evidence.ExhaustedRateHidesNoConflictWithHeldStatement`, `FullQueueDisplacesNoHalfBeforeItsCheck`, `InvalidVotesDisplaceNoHalfThatConflictsWithACertificate`, `FloodOfOtherMembersDisplacesNoStatementFromDisk`.

**Cost.** Up to one archive read for each statement beyond the rate, which the link's budget bounds. A sustained flood writes up to 28% more, as computed.
