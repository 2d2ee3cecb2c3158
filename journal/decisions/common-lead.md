# One common, adaptive lead

## Problem

With a third absent and stalls, each phase takes about 200 ms at six sites. Anchors, proposal and prepare votes then outlast a lead of 400 ms, and the commit votes leave after the slot's start.
A constant lead that covers that would delay every time request of a healthy network by as much.

A prototype let each member use three times the median of its own commit phases. On 60 machines half of the members then anchored at -580 ms, but a tenth at -400.
A bare quorum waits for the last anchor, so the wait did not improve, while time requests became 150 ms slower. **The lead must be common.**

## Options

| Source of the lead | Result |
| --- | --- |
| each member's own samples | refuted, as above |
| a function of recent headers' rounds and times, which version 2 could use | Not built. A timely header carries its slot's start however late its certificate is, so headers show nothing until slots are lost. A restored member also holds only the head. |
| an unsigned notice of the coordinator, which version 2 could use too | Not built. It needs a message on each change and link, and can differ between members. With the `seal_lag` 2 of those networks, a longer lead would also move the seal deadline. |
| **a header field, in version 3** | Common by construction, known after a restart, and visible to every client. |

So the lead of version 2 stays constant. A network of that version can raise `round_lead_ms`, or change its version.

## Rules

**Members.** The lead of batch `B` is the `lead_ms` of header `B - 2`, which a member holds even when it anchors `B` before `B - 1` is prepared. It is clamped to `round_lead_ms` from below, and from above to

- `max_round_lead_ms`,
- the lead at which an anchor would precede the seal deadline, and
- a period plus the time bound, since no anchor precedes the prepare vote for its parent.

Timeouts count from the opening at `round_lead_ms`. Tickets are announced for the limit, so no rise of the lead lets an anchor precede them. The leader is therefore known up to 500 ms earlier, also in a healthy network.

**The coordinator** samples the time from its own anchor to its prepare certificate, plus one sync. The part after the proposal counts only up to a commit phase plus the time bound, before which nobody prepares.
Its estimate moves a quarter of the way to a longer sample, by at most 0.075 periods, and a twelfth of the way to a shorter one. It may fall below `round_lead_ms`, and that slack absorbs single stalls.
A new coordinator starts from its parent's value, and uses no sample of another's rounds. Its own location decides the need: in one simulated network two coordinators needed 308 and 208 ms.

**Second stamp roots.** A member learns how long after an opening the coordinator proposes, from the shortest of 8 samples. If that leaves it a tenth of a period, it cuts its tree again just in time.
The header covers both roots, because an audit needs that of each selected anchor, so a lost second root costs nothing.

## What a liar can do

| Behaviour | Effect | Test |
| --- | --- | --- |
| `longest_lead` | The lead is at its limit, and time requests take that much longer. The successor returns to `round_lead_ms` within 64 slots. | `sim.LyingCoordinatorStretchesLeadOnlyToLimitAndForItsTerm` |
| `shortest_lead` | The lead is `round_lead_ms`, as without this rule. The successor restores it within 10 slots. | `sim.SuccessorRestoresLeadThatLiarHasShortened` |
| `alternating_lead` | No promise is broken. | `sim.LeadSeeds` |

## Simulated results

`TestPace -pipelined -format-version 3 -members 102`, one seed, 30 to 100 slots. Stalls are `-stall-interval 1s`. Times are in ms, as p50 / p99. A constant lead changes the genesis, and so the coordinator.

| Case | Rule | Lead | Served, % | Wait | Time request |
| --- | --- | --- | --- | --- | --- |
| three regions, healthy | adaptive | 200 / 200 | 100 | 29 / 40 | 479 / 726 |
| six sites, healthy | adaptive | 400 / 400 | 100 | 57 / 138 | 718 / 992 |
| | and second roots | 400 / 400 | 100 | 57 / 138 | **680** / 994 |
| six sites, a third silent | constant | 400 | 100 | 163 / 170 | 805 / 1,057 |
| | adaptive | 415 / 416 | 100 | 140 / 159 | 795 / 1,047 |
| the same with stalls | constant | 400 | 98.97 | 323 / 500 | 968 / 1,379 |
| | adaptive | 518 / 550 | 99.96 | **211 / 387** | 987 / 1,337 |
| the same with 10 requests a second at each member | adaptive | 502 / 541 | 99.96 | 218 / 389 | 973 / 1,372 |
| | and second roots | 496 / 532 | 100 | 203 / 399 | **882** / 1,337 |

Second roots lower the median, and hardly the p99, which belongs to the most distant members.

A longer lead gains nothing more. With `-stall-interval 700ms` and three seeds of 120 slots, a margin on each sample gave:

| Margin | Lead | Served, % | Wait | Time request |
| --- | --- | --- | --- | --- |
| **0** | 564 / 627 | 99.4 | 230 / 468 | 960 / 1,405 |
| 40 | 646 / 733 | 99.6 | 227 / 462 | 1,050 / 1,505 |
| 80 | 703 / 750 | 97.5, with one retried batch | 230 / 922 | 1,098 / 1,741 |

## On one host

72 real processes at six sites with impairments, in the pipelined round of version 3, with 360 time and stamp requests a second. 23 are silent, and each member stalls every second.
One build had a switch for each rule. Runs of 140 slots alternated on an idle host of 32 cores, five clusters at once. The floor was 165 to 175 / 345 to 365. No run broke a promise.

| Seed | Rule | Median anchor | Served, % | Wait | Time request | Final seal | Frames of a member, mean / most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | constant | -397 | 88.8 | 352 / 886 | 1,048 / 1,736 | 1,342 / 1,979 | 276 / 673 |
| | adaptive | -653 | 95.8 | 277 / 703 | 1,245 / 1,769 | 1,282 / 1,876 | 300 / 726 |
| | and second roots | -608 | 99.3 | 251 / 477 | 1,081 / 1,572 | 1,253 / 1,734 | 316 / 804 |
| 2 | constant | -398 | 96.3 | 334 / 592 | 1,032 / 1,572 | 1,327 / 1,590 | 268 / 748 |
| | adaptive | -611 | 99.8 | 231 / 435 | 1,146 / 1,671 | 1,233 / 1,693 | 283 / 828 |
| | and second roots | -561 | 96.6 | 236 / 974 | 983 / 1,474 | 1,234 / 1,834 | 287 / 809 |
| 3 | constant | -399 | 96.0 | 303 / 1,026 | not comparable | 1,286 / 2,038 | 257 / 553 |
| | adaptive | -541 | 99.4 | 227 / 474 | 1,081 / 1,507 | 1,225 / 1,474 | 267 / 756 |
| | and second roots | -554 | 91.9 | 270 / 974 | not comparable | 1,269 / 1,971 | 270 / 591 |

The lead lowers the median wait by 75 to 103 ms, and delays the median time request by 114 to 197. Second roots win back about 165 of that in the two comparable pairs, of which 50 are a shorter lead.
In the runs marked not comparable, the summary held the latency of refusals. The two rows with a p99 of 974 lost slots, and so did a row without second roots. They were not traced, so a cost of second roots is not excluded.

Without faults, the anchors stayed at -396 to -397 in three runs, which served every slot with waits of 93 to 100 / 188 to 214, and time requests of 737 to 786 / 1,081 to 1,146.

## On separate machines

`worst-day-silent` with 300 members on 60 machines, in the pipelined round of version 3. Each row is one run of 100 slots, and the builds also differ by a quarter of an hour of other commits.

| Lead | Anchor | Prepare certificate | Served, % | Wait | Floor | Time request p99 | Final seal p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| constant | -400 | 117 | 96.0 | 342 / 572 | 198 / 332 | 1,409 | 1,562 |
| adaptive, with second roots | -569 | -9 | 99.85 | 248 / 431 | 203 / 340 | 1,376 | 1,428 |

The median prepare vote now leaves at -248, when the time bound first allows it, and its phase takes 240 ms. So the time bound limits the round there, and no longer the lead.

## Open

- A faulty coordinator that holds the lead at its limit keeps its role. Members could complain of a lead far above their own commit phases.
- A coordinator receives about six copies of each anchor. Withholding the retransmissions of one that was sent a round ahead cut them from 425 to 305 a slot at 102 members,
  but under both losses the wait's p99 rose from 381 to 447 ms in one simulated run, so that was dropped.
- **The busiest firm refuses requests at peak load.** On 60 machines with a third silent and stalls, 2.7% of all requests got 503, all on one machine, in 26 of 50 s.
  A request waits up to 1.4 s, so that firm's 3,750 a second need 5,250 waiting ones, and its bursts about 10,900. The limit is 5,120. This is inferred from the rates, since the history lacks the refusals' text.
  A waiting HTTP/1.1 connection takes 33 KiB of the [clients' 400 MiB](api-memory.md), so enough of them need about 500 MiB, or a wait without a goroutine. Neither was tried.
- Under stalls the time request's p99 was 1,376 ms on separate machines, but 1,474 to 1,572 on one host, against a target of 1,450.
- Sets above 384 members send no second roots.
