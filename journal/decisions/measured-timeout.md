# One measured timeout

## Problem

The deadlines of [the pacemaker](pacemaker.md) followed from the time bound alone. Once an honest round passed 350 ms, members deposed every coordinator, and each replacement made the batch later still.

## Choice

Every deadline is a multiple of one phase timeout `U`, which each member measures. [How it works](../../docs/concepts/how-it-works.md#liveness) has the rules.
The special cases at attempts 2, 8, 9 and 16 are gone.

Simulator, `TestPace/silent_both_losses -members 102 -slots 100 -lead 0s`, one seed. Slowdowns by a factor begin at once in the first measured slot. Cells give the served %, the wait's p99 in ms, and the failed rounds.

| Slowdown | Fixed deadlines | Measured timeout alone |
| --- | --- | --- |
| none | 100; 210; 0 | 100; 205; 0 |
| round trips × 2.5 | 93; 1,038; 8 | 100; 404; 1 |
| × 3 | 14; 2,697; 56 | 98; 535; 1 |
| × 4 | 4; 4,207; 63, and 34 batches | 4; 1,085; 1, and 86 batches |
| up to 70 ms more for each message | 69; 1,242; 53 | 100; 416; 0 |
| syncs of up to 90 ms | 46; 1,319; 58 | 99; 498; 0 |
| six sites, London down | 6; 2,293; 75, and 47 batches | 12; 1,015; 1, and 92 batches |
| no slowdown or liar, paused coordinator | 100; 362 | 100; 366 |

## What the first design got wrong

| First design | Result | Now |
| --- | --- | --- |
| A batch that outlasts its slot is slow. | Without a lead, four trips over a period would depose every coordinator again (reasoned). | Only the backoff has that limit. Liars that raise the estimate can hold a batch for up to `4U`. |
| One sample, from the vote's release to its certificate. | A held commit vote hides its sync, and on a local network the sample may not rise. | The sync has its own sample, which no liar can raise. |
| Version 1 has a lower limit of half its implied round trip plus 50 ms. | Its deadlines grew by 23%, and five directed tests failed on their limits. | 0.35 of the time bound, which gives the former deadlines. |
| The commit wait lasts until four declared timeouts after the opening. | A member that its coordinator left out asked its relays too late to subscribe: a median wait of 228 ms. | At most `2.5U`. |
| A repeat gets the shortest commit wait. | A run of repeats exceeded the datagram budget. | It gets the longest. |
| `U` is 1.5 times the estimate. | A killed coordinator with a silent successor cost 453 ms, against a limit of 450. | 1.4 times. |
| The date always leaves half the bound for clocks. | A retry 2 ms before a slot's end was dated into the next, which lost a slot. | The margin gives way at a slot's end. |
| The allowance grows only from the fifth attempt. | At six times the round trips, every header was stale: 5 batches in 40 slots. | It covers the round trip to a quorum from the start: 23 batches. |

## Abrupt slowdowns

With 30 processes, round trips that tripled at once made 5 of 60 slots late. In the simulator's trace, the commit wait ended just before the certificate, a third of the members prepared the repeat,
and the next round had no quorum. Failed rounds in 32 seeds of 12 slots, with 30 members, a third silent and both losses:

| Rule | × 3 | × 4 |
| --- | --- | --- |
| neither of the following | 10 | 19 |
| the latest sample counts at once | 6 | 13 |
| **a first commit wait of twice the prepare phase, within `2.5U`** | 4 | 12 |
| both | 3 | 8 |

The latest sample was rejected, because it lets an outage stretch the next timeouts, and three recovery tests then missed their limits.
Liars can stretch the commit wait: three in a row that withhold the commit certificate cost 612 ms instead of 418. With that rule, one run of `slowdown-network-abrupt` on 30 processes of a busy host
still replaced two coordinators at the step. 4 of its 100 slots were late, and the longest wait was 1,283 ms.

## What remains

Beyond capacity, headers often skip a slot. A ticket or seal that reaches a member between the anchors and such a header fails that round, by the rule against old anchors.
At six times the round trips, 3 of about 100 rounds failed. With 16 members and syncs of up to 200 ms, 2 of 13 runs of 40 slots had a failed round, so the directed test stops at three times and 150 ms.

## Changed tests

| Test | Change | Why |
| --- | --- | --- |
| `KnownIssueRoundTripWithinTimeBoundCostsSlots` | inverted, as `RoundTripAroundTimeBoundCostsNoSlot` | fixed |
| `LateBatchesDoNotLetCoordinatorChooseLeader` | Eight liars hold commit votes by batch, not two by round. It waits for the delivery, and asserts a lying coordinator. | The old schedule named rounds, which the new deadlines renumber. |
| `StallNamesItsTrueReason/delay` | The delay is hidden from the measured round trip. | A measured one no longer fails on time. |
| unit tests of `pacemaker`, `local` and the time rule; the oracle's allowance | the new rules | |
| the liars' timing plans | They aim at the new deadlines, and in the simulator know the honest timeout. | Their schedules were not searched again. |
