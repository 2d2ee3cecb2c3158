# Silent collectors and coordinators

## Problem

A member that stays linked and sends nothing costs more than a dead one, because no link shows its absence.

1. If all six collectors of a site are silent, its votes go to the coordinator, and each phase takes two trips. At six sites [every slot of that epoch was late](../bugs/site-without-honest-collector.md).
2. A silent coordinator costs two phase timeouts, a complaint certificate and a skip certificate, which is over a slot at six sites. A third of the epochs begin with one.

## Rules

**Collectors.** A member that has voted in two rounds without a certificate from a collector of its group also votes to the collectors of all other groups.
Those within 0.4 of the longest round trip serve it. The first certificate from one of its own collectors ends that.

- The count is of the rounds in which the member has voted. A difference of round numbers would start the bypass after each restart and catch-up.
- The further copies are sent once. Retransmitting them to 30 distant collectors would take about five times the frames, and the six collectors of a site already repair each other's losses.
- Only a prepare or commit vote makes a collector serve its sender, since skip votes go to the next coordinators anyway.

**Coordinators.** A coordinator that has sent a member nothing for two renewal intervals and 8 rounds is skipped at once, like an unlinked one.
Every voting member sends every other a reservation renewal in each interval, so the rule needs no message of its own.

- The first version counted 256 periods of time. Renewals stop with the rounds, so after a long stall every coordinator would have looked silent. The unit is now a round that the member has entered.
- It also took a peer for silent until its first message, which would make a restarted member skip honest coordinators. A new link now counts as a message, so the rule starts 84 rounds after a start at 300 members.

## On real processes

72 members at six sites with impairments, 23 of them silent, 360 time and stamp requests a second, without the pipelined round. One build had a switch for each rule. Times are in ms, as p50 / p99. No run broke a promise.

**Coordinators.** Epochs of 8, 140 slots, on an idle host of 32 cores with five such clusters at once. The two settings alternated. The floor was 134 to 137 / 166 to 189.

| Seed | Rule | Served, % | Wait | Longest gap | Final seal p99 | Requests answered, % |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | off | 69.3 | 329 / 3,779 | 4,474 | 3,936 | 91.9 |
| | on | 87.3 | 237 / 1,954 | 2,815 | 2,910 | 98.9 |
| 2 | off | 92.3 | 205 / 1,103 | 1,522 | 1,603 | 100 |
| | on | 99.8 | 197 / 435 | 881 | 1,305 | 100 |
| 3 | off | 67.4 | 272 / 2,454 | 3,203 | 3,392 | 96.0 |
| | on | 80.6 | 255 / 2,060 | 2,517 | 2,989 | 99.2 |

The rule gains 7 to 18 points, and does not reach the 100% that the simulator gave with the pipelined round and epochs of 16. A skip still costs a quorum's trip and sync for each silent coordinator in a row. The first 26 rounds after the start precede the rule.

**Collectors.** Frankfurt's honest collectors voted, but sent no sum, certificate or proposal. 40 slots, both settings side by side on a host so busy that members waited 45% of the time for a core.

| Seed | Served without the rule, % | With it, % | Median wait without | With it |
| --- | --- | --- | --- | --- |
| 1 | 0 | 2 | 2,624 | 2,483 |
| 2 | 0 | 61 | 2,184 | 352 |
| 3 | 0 | 54 | 2,425 | 475 |

In seed 3 a commit phase took 155 ms, which is one trip. Three such phases barely fit the period, so that host lost slots after each delay. **The simulator's 100% is not confirmed on real processes.**
A first series on the idle host served no slot with either setting. Its setup was wrong: the quorum needed the muted collectors' own votes, and a collector never bypasses its group.

## Open

- Without any honest collector, phases still go through the coordinator: `sim.KnownIssueSlotsAreLateWithoutAnyHonestCollector`.
- Collectors that forward certificates but omit votes evade the first rule, and a liar that renews reservations evades the second.
