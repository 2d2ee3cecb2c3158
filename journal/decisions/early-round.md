# The early round

## Problem

A certificate arrived four trips after its slot's start, and four trips had to fit in a period. Merely starting earlier would certify future times.

## Choice

A batch opens one lead early and is dated at its slot's start. Each member syncs its commit vote, and holds it until its clock shows that time. [How it works](../../docs/concepts/how-it-works.md#a-round) has the rules.

Simulator, `TestPace -members 102 -slots 100`, one seed. Cells give the served % and the wait's p99 in ms. The last two columns also include group collectors.

| Case | [Measured timeout](measured-timeout.md) | All rules, lead 0 | All rules, default lead |
| --- | --- | --- | --- |
| healthy | 100; 112 | 100; 126 | 100; 40 |
| paused coordinator | 100; 366 | 100; 377 | 100; 179 |
| a third silent, both losses | 100; 205 | 100; 208 | 100; 63 |
| the same, round trips × 3 | 98; 535 | 99; 546 | 100; 328 |
| × 4 | 4; 1,085, and 86 batches | 1; 802, and 100 batches | 99; 494 |
| up to 70 ms more for each message | 100; 416 | 99.9; 478 | 100; 314 |
| syncs of up to 90 ms | 99; 498 | 95; 519 | 100; 316 |
| six sites, London down | 12; 1,015, and 92 batches | 64; 573, and 100 batches | 100; 172 |

The middle column shows two rules without the lead. Chained anchors give every slot a batch where four trips exceed the period. The wait for all anchors, which replaces the citation
and the early stamp root, costs 13 ms of the healthy wait, and saves the coordinator a sixth of its incoming frames (60 members).

## The default lead

In three regions, a lead of 150 gave the same waits as 200 (40 and 64 ms), and a time request's p99 of 675 instead of 726 ms. A lead of 100 gave 125 ms with a third silent.
The default stays at 200, because the simulator's syncs take 1 ms, and real ones use that slack. At six sites, 250 is as good as 400 while all are healthy, but gives 323 instead of 172 ms without London.

## Tickets at a round trip of 265 ms

The ticket hold must cover 1.5 round trips, or 398 ms, and was 0.7 periods. It now follows the round trip, as does the announcement's lead.
With elections that open two batches ahead, that hold and four trips would have to fit in two periods, which leaves 70 ms (reasoned). So they open three ahead, which even an epoch of 4 batches allows.
The waits at six sites did not change (139 and 171 ms). Announcements now follow the wall clock alone, which removed two special cases for late batches. The first batch of a new member set still waits for the whole hold.

## What failed

| First attempt | Result | Now |
| --- | --- | --- |
| The coordinator waits one trip and 10 ms for anchors. | At six sites, members with slow clocks missed it: a time request's p99 was 1.9 s at 100 members. | The margin grows with the trip: 1.0 s. |
| The header selects every anchor. | Audits grew by half, and a third fewer were answered. | The middle `q`. |
| A coordinator keeps each member's anchor of the highest batch. | A chained anchor would hide later anchors for a replaced parent (reasoned). | The round decides first. |
| A member waits for its chained anchor's signature. | A remote signer refused it, which left the round without that anchor (read, not run). | The signer signs it, and an unsigned one is replaced. |
| A member with pending stamps and no cut sends its root earlier. | Requests that the previous batch covered counted too, and the stamp lead grew to its limit. | Only those that wait as the batch ends count. |
| Only a timeout subscribes a member to its relays. | The next tickets now arrive before it, so a member that was left out waited 79 ms in every slot. | A second fetched certificate subscribes too. |
| Each vote falls back to the coordinator separately. | When all collectors began to lie, two slots were missed. | A fallback lasts for a period. |
| A local network waits for a killed coordinator to collect the held votes. | With a kill every 5 s, the wait's p99 was 177 ms. | Its lost link starts the repeat within the lead: 11 ms. |

## What remains

- With a third silent and clocks up to 80 ms wrong, the slowest needed clock sets the wait: p99 166 ms at 300 members.
- Of 11 timing plans with three lying coordinators in a row, two made one slot late (543 and 612 ms). None left a slot without a batch. One liar alone caused at most 153 ms (60 members).
- A liar that withholds its own copies of the proposal keeps its role, and a time request's p99 is then 1.5 s.

## Changed tests

The simulator's tests now run version 2 with the default lead, and seeds draw version 1 and leads of 0, 200 and 400. `-format-version 1` and `-lead` run them otherwise.
Offsets within a slot count from the opening.

| Test | Change | Why |
| --- | --- | --- |
| `KnownIssueKilledCoordinatorCostsSlotWithSlowSyncs` | inverted, inside `KilledCoordinatorCostsNoSlotAtLongRoundTrip` | fixed |
| `KnownIssueSlowCoordinatorKeepsItsRole` | Its threshold is lower by the lead. | It only narrows. |
| `OracleCatchesPlantedViolation/announcements_are_ignored` | It also drops one member's anchors. | All anchors together show every ticket. |
| `LostCitationCausesNoAudit`, now `LostAnchorCausesNoAudit`; `LostStampRootOfCarrierCausesNoAudit` | They drop the first copy of the anchor. **Weaker:** the former dropped all anchors. | The anchor replaces both messages. A member whose anchors all fail now audits. |
| `ResignationBeforeTicketsDoesNotLetSuccessorChooseLeader` | It resigns on the delivery. | The oracle's head moves when the votes are signed. |
| `InvalidAnchorsDoNotMoveTime` | It expects the slot's start, or the time of a later proposal. | the new date |
| `AuditRefusesReplayedEarlyAnchor` | The forged proposal keeps its parent's seal signature. | It was refused before the audit. |
| `StoppingCoordinatorCostsNoTimeout` | It also stops around the opening, and may take a lead longer to stop. | The batch ends at its slot's start. |
| `RepeatThatComesToNothingCostsNoTimeout`, `CarrierRequestsLostStampPath`, `CoordinatorThatIsSlowForOneGroupAfterAnotherLosesItsRole` | Their schedules follow the lead and the slow limit. | |
| `SlowClockNeedsNoLastingCarrying` | lead 0; its control counts early roots, not carried receipts | The member now adapts before it needs carrying. |
| `TimeRequestsWithWaitOutlastSlowBatches` | twice the delay | Batches at the old one no longer outlast the default wait. |
| `EveryEquivocationInAPartitionIsProvedAndConvicted` | The first coordinator is honest. | It was by chance. |
| both tests of clock steps during a vote | lead 0 | They step the clocks at fixed times after the anchors. |
| `CoordinatorThatPostdatesIntoNextSlotLosesItsRole`, `RepeatedRequestsGetBoundedAnswers`, `HonestMembersResumeWhileLiarsAreSilent` | They keep version 1, and so their former workload and limits. | The first attack is refused with a lead. The others' limits depend on the coordinator order. |
| the oracle | It allows the lead between anchors and a timely date, knows no citation, and judges elections up to the declared round trip. | |
| `guard.UnloggedStatementsAreBuiltFromOwnState`, `pacemaker.SlotOpensAfterTicketHold` | three open elections; the hold comes from the election | |
