# A leaver read claims up to a minute late

Found by a model testing the evidence fixes. After a partition of 88 s, the proof from a leaver's certificate took 54 s.

- **Cause:** failed and empty claims queries backed off to a minute.
- **Fix:** they back off to 3 s, or to half a second for each leaver of the last day if that is more, because a node answers only 8 queries a second. A refused query still backs off to a minute.
- **Tests:** `node.DepartedMemberRetriesClaimsQueryWithinThreeSeconds`, `OnlyLeaversOfTheLastDayLengthenClaimsInterval`.
- **Cost:** a leaver among 300 members opens 100 connections a second for a day. After about 15 leavers in a day, such a proof can still take over 10 s: `TestKnownIssueLeaverReadsClaimsAfterProofDeadline`.
