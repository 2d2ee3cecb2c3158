# Baselines of the worst day

All members run commit 981e2424. Times are in ms, and the floor is that of [the checker](../../docs/internals/checker.md#the-floor).

## Separate machines, without stalls

The runs used `laketon-lab host` on 60 virtual machines with 4 vCPUs, or on 126 where stated. Each row is a single run of 40 to 60 s, which is too short to establish 99.9%.
The fastest machine was up to twice as fast as the slowest, and packets passed through a tunnel in user space with an MTU of 60,000. Steal is given for the median and the worst machine.
The floor came from a prototype of the probe, which hashed instead of pairing, counted members that were down, and counted a lost datagram as 500 ms.

| Members and network | Faults and load | Served, % | Wait p50 / p99 | Floor p50 / p99 | Ratio at p99 | Steal, % | Idle, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 300, three regions | none | 100 | 43 / 82 | 36 / 77 | 1.1 | 4 / 27 | 86 |
| | 99 silent, both losses | 99.98 | 67 / 266 | 54 / 160 | 1.7 | 4 / 37 | 83 |
| | 99 covert liars, epochs of 16 | 94.7 | 85 / 792 | 60 / 261 | 3.0 | 5 / 35 | 82 |
| 300, six sites | peak load | 99.99 | 73 / 253 | 59 / 175 | 1.4 | 17 / 53 | 60 |
| | London down | 99.9 | 213 / 368 | none | | 15 / 58 | 65 |
| | 99 silent, peak load | 94.2 | 315 / 567 | 146 / 239 | 2.4 | 15 / 57 | 65 |
| | 99 silent, light load | 94.9 | 272 / 534 | 143 / 213 | 2.5 | 11 / 54 | 68 |
| | the same, three runs on quieter machines | 99.99 to 100 | 170 to 221 / 277 to 357 | 137 / 161 to 198 | 1.7 to 1.8 | 1 to 5 / 56 | 78 to 83 |
| | 99 covert liars, epochs of 16 | 74.5 | 284 / 893 | 145 / 236 | 3.8 | 14 / 54 | 67 |
| | the same on quieter machines | 96.6 | 147 / 899 | 137 / 171 | 5.3 | 4 / 45 | 79 |
| 1,000, three regions | none | 99.94 | 70 / 196 | 38 / 98 | 2.0 | 6 / 48 | 63 |
| | 333 silent | 37.5 | 747 / 7,119 | 71 / 846 | 8.4 | 7 / 41 | 57 |
| | 333 liars | 5.8 | 8,333 / 29,207 | 86 / 2,252 | 13 | 7 / 39 | 24 |
| 1,000 on 126 machines | 300 silent | 100 | 66 / 148 | 54 / 128 | 1.2 | 2 / 53 | 69 |
| | 300 liars with every behaviour | 90.9 | 68 / 4,176 | 58 / 192 | 22 | 2 / 46 | 59 |
| | 333 liars | 64.0 | 393 / 3,626 | 79 / 224 | 16 | 3 / 46 | 61 |

Safety held throughout: there was no fork, wrong time or false accusation. With 333 liars, both runs took over 60 s for convictions. That on 60 machines also violated the promise of progress, and needed 48 s for proofs.
When all 300 members lost power but kept their markers, the next batch came 2.8 s late.

### Phases

Each cell says when half, 90% and all of the honest members ended the step, in the median batch, from the slot's start.

| Step | 300 in three regions, healthy | 300 at six sites, 99 silent, peak load | 1,000 on 126 machines, 333 liars |
| --- | --- | --- | --- |
| anchor | -200 / -200 / -195 | -377 / -352 / -303 | -198 / -176 / -132 |
| proposal | -126 / -105 / -95 | -131 / -55 / -25 | -63 / -2 / 48 |
| prepare certificate | -76 / -60 / -49 | 117 / 146 / 193 | 158 / 169 / 250 |
| commit certificate | 36 / 45 / 64 | 293 / 351 / 385 | 308 / 329 / 381 |
| delivery | 39 / 49 / 81 | 295 / 360 / 429 | 313 / 333 / 432 |

| The median member's ms in a slot | Healthy | 99 silent | 333 liars |
| --- | --- | --- | --- |
| user code | 11 | 16 | 25 |
| kernel | 4 | 9 | 8 |
| syncs | 5 | 11 | 8 |
| run queue | 10 | 28 | 62 |

The machines are mostly idle, so the time goes to waiting. When a third is absent, a quorum needs almost every honest member. Each of the three phases then lasts until the slowest has answered, and the next batch cannot begin before.
The machines that delivered last lost 20 to 57% of their time to steal.

### Entries

300 firms offered entries of 200 bytes for 30 s, and both runs ended with a backlog. The latency is the earlier one, from the acknowledgement to the sender's own stream.

| Network | Offered a second | Final | Latency p50 / p99, s | Void batches | Mbit/s from a machine | Idle, % |
| --- | --- | --- | --- | --- | --- | --- |
| three regions | 15,000 | 304,560 | 2.9 / 26.7 | 16 | 190 | 40 |
| six sites, `seal_lag` 4 | 5,000 | 131,822 | 2.9 / 16.5 | 13 | 123 | 32 |

The hardware was far from its limits. All-to-all TCP reached about 3,500 Mbit/s each way on the median machine and 1,000 on the worst, at 65% of the CPU, and a disk wrote 255 MB/s with syncs.
A packet costs the tunnel about 45 µs, so the number of packets matters more than their size.

## The new scenarios on separate machines

300 members of 981e2424 ran on 60 machines at six sites, under the lab of commit db3bdb32. [The first runs](first-runs-on-machines.md#alternating-runs-of-the-round) have the method, and three runs each of `worst-day-silent` and `worst-day-liars`.
Each row here is one run of 60 s. `rolling-reboot` ran at six sites instead of its three regions.

| Scenario | Served, % | Missed slots | Wait p50 / p99 | Floor p99 | Time request p99 | Final seal p99 | Remark |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `flapping-routes` | 100 | 0 | 77 / 238 | 226 | 1,901 | 1,189 | within its limits |
| `rolling-reboot` | 99.76 | 0 | 90 / 368 | 231 | 1,245 | 1,214 | a member voted **23.7 s** after its start at p50, against 5 s |
| `worst-day-long-stalls` | 97.9 | 0 | 95 / 962 | 904 | 2,163 | 1,532 | within its limits |
| the same at db3bdb32, pipelined in version 3 | **95.8** | **2** | 109 / 1,368 | 909 | 2,097 | 2,147 | worse, with other coordinators; not traced |

The record days ran for 30 s with `async`, so their doubled phase took 10 s, and 35,000 entries a second were due on average. A latency counts an entry that is not final with its age, and is only a lower bound.

| Scenario | Delivered a second | Not final, of 1,049,000 | Latency p50 / p99, s | Void batches | Certificates served, % | Idle, % |
| --- | --- | --- | --- | --- | --- | --- |
| `record-day` | 2,400 | 948,000 | 20 / 36 | 7 of 60 | 99.99 | 39 |
| `record-day-london-down` | 2,100 | 968,000 | 20 / 36 | 19 of 53 | 74.2 | 34 |
| `record-day-liars` | 1,800 | 989,000 | 25 / 41 | 21 of 60 | 100 | 35 |

All three fail `acknowledged_entries_final` by their backlog. Their streams were identical and in order.

## One host

`lying-members` with 300 members for 35 s, alternating two commits with seeds 1 to 3:

| Commit | Served, % | Wait p99 |
| --- | --- | --- |
| 981e2424 | 92.9, 95.3, 92.9 | 2,569, 1,272, 2,534 |
| a5c6ce3f | 100, 96.8, 98.7 | 300, 538, 506 |

### The new scenarios

These are single, scaled-down runs on three cores of a host that other work kept busy. They show that the scenarios run, and are no baselines at full size.
Their members ran development commits after 981e2424 without the pipelined round, except in `worst-day-liars`.

| Scenario | Members; length | Served, % | Wait p50 / p99 | Floor p50 / p99 | Remark |
| --- | --- | --- | --- | --- | --- |
| `worst-day-silent` | 19; 20 s | 100 | 201 / 405 | 137 / 309 | time request 1,344, final seal 1,330 |
| `worst-day-liars` | 16; 30 s | 100 | 143 / 415 | p99 338 | commit 981e2424; only one turn of a liar |
| `rolling-reboot` | 30; 40 s | 36.4 | 623 / 2,329 | 131 / 283 | host 3% idle; a member voted 7.6 s after its start at p50, mostly refused as `previous_link_open` |
| `flapping-routes` | 30; 40 s | 15.0 | 877 / 3,631 | 158 / 332 | host 4% idle, on the same cores as the previous row |

One host does not carry peak load with 300 members reliably. Three runs of `peak-six-sites` for 15 s on an idle host with 32 vCPUs had waits of 709 / 1,900, 861 / 1,524 and 130 / 669,
above floors of 57 / 250, 61 / 177 and 55 / 143.

## Open

- `rolling-reboot` has no baseline in its own three regions, and no run has met its limits.
- Each row of the new scenarios is a single run.
