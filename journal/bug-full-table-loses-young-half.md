# A liar displaced its own half from a full table in minutes

**Found** by a model reading the quotas.

**Cause.** After weeks, every quota is full. A liar's new entry then displaced its own oldest, however young, while other senders' entries of weeks ago stayed. Only old sums gave way.

**Fix.** Any entry over a day old gives way to a younger one: sums first, and then those of the sender that holds the most, down to half of its quota.
On a small disk the floor is half of an equal share of what the table holds. One liar must therefore deliver half of the senders' part within a day. At 300 members that is 2.9 million entries, and its rates admit 2.6 million.

**Cost.** An entry over a day old is safe from other senders only within half of its sender's quota, instead of the whole. Before, a liar could already remove any half that it had delivered itself.

**What remains.** 99 liars together fill that room in about 23 minutes, by calculation. Some such bound must exist: see [the table](evidence-table.md).

| Option | Why it was rejected |
| --- | --- |
| Expel a sender before a young entry of its quota is displaced | An honest collector, or a slow member, exceeds 19,400 entries a day: two late votes in each slot do so in 80 minutes. Liars that fill the table could then make a collector expel its own group. |
| A lower rate | A liar can send exactly what an honest collector sends, so this gains a small factor and risks honest links. |
| No floor | 99 liars could then delete every entry over a day old in 40 minutes. |

**Tests.** `evidence.OldEntriesAlsoMakeRoomOnASmallDisk`, `evidence.EntriesOverADayOldMakeRoomDownToHalfOfTheirQuota`, `evidence.KnownIssueFullTableLosesHalfToOrdinaryStatements`.
