# Halves that are over a day apart prove nothing (open)

**Found** by a model reading the limits of evidence. A member sends one vote, and the conflicting one after a day's count of rounds. The first has been dropped.

**Failed attempt.** With the age limit removed, that case was proved. The member then sent 2,048 further valid votes after the first, which took 205 simulated seconds, and hid the conflict again.
`evidence.IndexesDoNotGrowWithRounds` failed too. The change was undone.

**No fix exists.** A member can sign any number of consistent statements, and later contradict whichever one was dropped. Only storage without a limit keeps them all.
The other [limits](../../docs/concepts/evidence.md#limits) have the same kind of cause:

| Limit | Why it cannot go |
| --- | --- |
| the counts and rates of statements and certificates, and the disk | as above |
| statements of one round, and those that wait for a check | Only a check of each tells a valid signature from any number of forgeries. |
| statements of an unknown member set | The node has no keys to check them with, and a liar can invent sets. |
| statements that wait for a failing disk | Memory is finite. They are still compared and announced. |
| claims retained about one round | Nothing is lost, because later statements of that round are announced. |
| CPU time and the rate of claims | They delay work, which would otherwise starve voting. |

A half that somebody saved still serves after any time, with `laketon prove`.

The limit on sums of late votes needs no flood: one sum in each round drops a late vote after 8,192 rounds. A limit of a day's count of rounds would close that case at 21 times the memory, and was not tried.

**Tests.** `evidence.KnownIssueHalvesOverADayApartProveNothing`, `KnownIssueCountLimitsDropFirstHalf`, `KnownIssueInvalidSignaturesDisplaceHalf`.
