# A liar displaced its own half from a full table in minutes

**Found** by a model reading the quotas.

**Cause.** After weeks, every quota is full. A liar's new entry then displaced its own oldest, however young, while other senders' entries of weeks ago stayed. Only old sums gave way.

**Fix.** An entry over a day old gives way to a younger one: first those of the sender that holds the most, down to half of its quota.
On a small disk the floor is half of an equal share of what the table holds. One liar must therefore deliver half of the senders' part within a day. At 300 members that is 6 million entries, and its rates admit 2.6 million.

**The first version broke an earlier promise,** that no other sender displaces a sender's latest 19,400 entries. It kept the table at 4 GiB, so the floor was 9,700, and old sums had no floor.
One table cannot both guarantee all its room and lend some of it. The default is now 8 GiB, which makes the floor 20,100, and sums have it too. That made their index needless.
The allowance is a tenth of a quota instead of a fifth, so that it stays as it was at the default.

**Cost.** Up to 4 GiB more disk. With a size that the operator has set, the floor is half of what a5c6ce3f guaranteed.

**What remains.** 99 liars together fill the lent half in about 45 minutes, by calculation. Some such bound must exist: see [the table](../decisions/evidence-table.md).

## The attempt to expel them first

A build expelled each sender above half a quota once the senders' part was half full, so that no young entry had to go. It ran with 10 members in simulated time and a quota of 160.
Three liars sent one vote for a header of their own in each round, and one honest member its commit vote just after each certificate.

| Build | The liar's first half | The honest member |
| --- | --- | --- |
| without expulsion | displaced, and unproved | keeps its links |
| with expulsion, no liar sends | | keeps its links for all 480 rounds |
| with expulsion | proved; the liar is expelled in round 205 | **expelled in round 205** |

Each liar adds one entry a round, as the honest member does, and could send that member's very messages. So `f` liars could make nodes expel slow members and collectors, and then fall silent, when the quorum needs those.
The build was discarded.

| Other option | Why it was rejected |
| --- | --- |
| A lower rate | A liar can send exactly what an honest collector sends, so this gains a small factor and risks honest links. |
| One verified sum for each statement and round | Sums that overlap cannot be added, because a proof's bitmap counts each signer once. 99 liars can send 98 such sums, each with a further signer. |
| No floor | 99 liars could then delete every entry over a day old. |

**Tests.** `evidence.OldEntriesAlsoMakeRoomOnASmallDisk`, `evidence.EntriesOverADayOldMakeRoomDownToHalfOfTheirQuota`, `evidence.OtherSendersDisplaceNoOldSumWithinHalfOfAQuota`,
`proofs.DefaultTableGuaranteesEachOf300Senders19400Entries`, `evidence.KnownIssueFullTableLosesHalfToOrdinaryStatements`.
