# Overload that costs only its share

## Problem

120 healthy members on one core had CPU time for about 70% of the slots, and certified 2 to 5%. Round traces of 90 processes on one core, and then of the simulator, gave the causes.

1. **Headers arrived stale.** A header may be dated one allowance, 125 ms, after its anchors, and is refused 250 ms later. Queues took longer. The allowance grew
   only from a batch's fifth attempt, and each batch began again, so most batches paid for four failed rounds.
2. **A failed round cost more than a good one.** Requests, skip votes, early anchors and datagrams were repeated after 5 to 60 ms, while their first copies waited for 300.
3. **Refused rounds gave no sample.** Only a skip vote after a timeout or a complaint was timed, so the phase timeout stayed low while every round failed.
4. **A repeat overtook the commit certificate.** A member that has prepared the repeat can only skip the next batch's round.

## Rule

The *queueing delay* `Q` is the measured phase timeout minus the part that distance explains. It is 0 in a healthy cluster. Its samples are the member's own signing, and
certificates that collectors form without the coordinator. So no message of a coordinator extends a round.

| Use | Amount |
| --- | --- |
| allowance | at least `3Q`, up to four periods |
| commit wait; intervals of catch-up requests | `Q` more |
| retries of skip votes and of requests for a late certificate | `2Q` more |
| retransmitted datagrams and tickets; group sums and vote requests | `Q` more; `Q/4` to `Q/2` more. Only in the backoff, after a failed round, or for 16 batches after a missed slot. |
| limit on the measured quorum latency | a period during the backoff, otherwise half of one |

## Simulated results

`go test ./internal/lab/sim -v -run TestOverloadSweep -sweep-overload -members 40 -seed N`. The overload begins and ends abruptly, and lasts 61 slots. *Capacity* is the share of a healthy slot's
CPU time that the one shared core supplies, or of the busiest member's packets that each member may pass. Cells give the batches as a percentage of capacity times slots:
before, with seed 1 and without the early round, and then the range of seeds 1 to 4.

| Limit; network | Capacity 90% | 70% | 50% | 30% | Most frames, against healthy |
| --- | --- | --- | --- | --- | --- |
| CPU; three regions | 77; 98 to 102 | 66; 96 to 101 | 33; 89 to 92 | 16; 71 to 82 | 1.52; 1.14 |
| the same, a third silent | 69; 95 to 98 | 63; 82 to 96 | 26; 79 to 92 | 11; **66** to 77 | 1.43; 1.01 |
| CPU; one site | 84; 86 to 93 | 68; 80 to 87 | 36; **56** to 89 | 33; **55** to 71 | 2.45; **2.27** |
| the same, a third silent | 84; 89 to 95 | 54; 75 to 94 | 26; **66** to 85 | 11; **38 to 55** | 1.80; **1.67** |
| packets; three regions | 13; **67** to 78 | 12; **68** to 91 | 13; 98 to 102 | 11; **60** to 82 | 2.42; **1.43** |
| the same, a third silent | 7; **69** to 78 | 9; **68** to 89 | 10; **43 to 69** | 11; **16 to 27** | 1.97; 1.10 |

Bold figures miss the goals of 70% and 1.3. In 95 of the 96 runs every slot was served from 3 s after the overload. At one site most excess frames are tickets: a late election
announces all ten low ones at once, where a healthy one announces one or two.

The changes were added in groups, with seed 1. These are the rows "CPU; three regions" and "packets; three regions" at 50%:

| Adds | CPU | Packets |
| --- | --- | --- |
| nothing | 33 | 13 |
| the allowance, request intervals and retransmissions | 75 | 16 |
| the early round; second copies, tickets, sums and vote requests | 95 | 10 |
| the higher limit in the backoff | 95 | 95 |
| the commit wait, and a signing sample from every skip vote | 92 | 98 |

The commit wait alone took the failed rounds of 16 members at one site, with syncs of up to 150 ms, from 8 to 2 in 2,000 slots.

## Real processes

**With that rule alone they missed the goal.** 120 processes of the shipped binary were confined to one core with `taskset` for 20 s, in three alternating runs of each commit. 929a8fa certified 1, 1 and 1 of
the 40 slots, and 5a3d1ac 4, 5 and 4. Both had their full pace 3 s afterwards. A healthy slot took at least 1.2 s of CPU time on 32 cores, so the ideal is about 16, or more if one core
works more efficiently. These runs were not traced. The simulator's core serves work in order of arrival, whereas Linux gives the coordinator only an equal share: one of its passes took 1.5 s in the first trace.

## The scheduling delay

A profile of that core had under a fifth in cryptography. Counters of received frames, per member and slot, and round traces gave four causes.

| Cause | Evidence | Change |
| --- | --- | --- |
| Stalled nodes polled all peers, for the trace and for the isolation check. | 11 to 20 of 32 to 41 frames | The polls wait while the node's timers are late: 0.3 frames. |
| A fetched certificate overtook the coordinator's copy, so the member subscribed to its relays. | 9.8 certificates instead of 2, for 32 s after an overload or a slow start | A copy that follows within the claim delay excuses the coordinator. One later run still had 8.7 after its start. |
| The timeouts grew only after failed rounds. | The first three rounds failed, at 3 s of CPU time each, against 0.8 s for a batch. | The lateness of the member's own timers extends its deadlines. |
| The coordinator signed its proposal 600 to 850 ms after dating it, behind the 119 members that its certificate had woken. | Most refusals were `network_delay`. | It dates by twice the head's commit phase, up to the scheduling delay. |

Batches of 40 slots, in single runs on a host with other jobs. From the fourth row the data was on tmpfs, because parallel runs saturated the disk.

| Build | Batches |
| --- | --- |
| f4e6cd8e | 4, 4, 4 |
| with the subscription rule | 7 |
| with a first version of the deferred polls | 2, 2 |
| with the deferred polls | 5 |
| lateness added to the phase timeout itself | 3 to 18 in five settings. Headers stayed postdated afterwards: 3 to 6 batches in 6 slots. |
| lateness only in deadlines and the allowance; dating unchanged | 2, 10 |
| with dating by the commit phase; 50 ms of lateness tolerated | 11, 13, 14, 12, 12, 18 |
| 25 ms tolerated; a factor of 8, or of 4 (chosen) | 17, 12; 15, 18 |

So the first two changes save frames but show no gain in batches by themselves. A factor of 8 made silent coordinators too costly in the simulator: 66% of the ideal at one site.
The simulator's oracle now measures the same lateness from outside, because the allowance follows it.

The final comparison ran f4e6cd8e and 6f51969d side by side on tmpfs. The ideal is 20 s divided by the CPU time of a healthy batch in the same run.

| Commit | Batches | Share of the ideal | Batches in 6 slots, from 3 s afterwards |
| --- | --- | --- | --- |
| f4e6cd8e | 7, 2; a third run lost its ports to a test | 31, 8% | 7, 5 |
| 6f51969d | 17, 21, 17 | 77, 77, **69%** | 6, 6, 6 |

An intermediate build still received 1.5 times the healthy frames. A third were evidence, probably the gossip of failed rounds' proposals, and a fifth were clock samples. Both serve promises, so they are not deferred.

### Still open: a packet cap with a bare quorum

With a third silent, seeds 1 and 2 give 61 and 70% of the ideal at a capacity of 70%, and 49 and 16% at 50%. At 30% both miss the recovery within 3 s; seed 1 took 6.7 s. With nobody silent they give 91 to 120%.
No timer is late there, so the scheduling delay does not apply. In the trace of seed 2, the quorum needs every honest member, so a round fails whenever one reads its proposal stale.
The successors may be silent, and each then costs 3.3 s at a phase timeout of about 1 s. Staggering the congestion delay by member index gave 46 and 46% at 50%, lost up to 16 points with nobody silent, and was dropped.

### The CPU time of a healthy slot

It did not fall. `laketon-lab bench --members 300 --duration 15s`, alternating:

| Commit | CPU per member and slot, ms | Wait p50, ms | Wait p99, ms |
| --- | --- | --- | --- |
| f4e6cd8e | 7.98, 8.12, 8.15 | 34, 31, 25 | 67, 50, 44 |
| 6f51969d | 8.11, 8.21, 8.43 | 32, 27, 27 | 69, 40, 47 |

In a profile of 60 of the 300, cryptography took 44%, or 3.6 ms, so 4.5 ms would leave 0.9 for all the rest. The signers changed between certificates, so the cached Miller lines were of no use.
The scheduler and the monitor thread took 12%, the links 8%, the vote log 6%, the archive 5%, the evidence service 5% and garbage collection 3%. No call path stood out as a duplicate verification.
The tracer took 1.1% in that run, in which many batches were late, and the observations under 0.1%. Neither was measured by removing it.

## Costs and rejected options

- With a third silent, both losses and syncs of up to 90 ms, the p99 of 60 members rose from 294 to 346 ms, and with 70 ms of jitter from 275 to 373.
  Slowing retransmissions whenever `Q` is positive gave 420 and 439. A third of `Q` left the packet cap at 59% instead of 95%.
- Counting the backoff's constant in `Q` gained up to 11 points under a packet cap. But faulty members can cause a backoff, and would slow all loss repair for 1,024 batches.
- The higher limit outside the backoff gained about 10 points at a capacity of 30%, and would double what faulty members can train without a failed round.
- Dating a header another `Q/2` ahead changed nothing.
- The scheduling delay also extends the wait for a paused or silent coordinator, by up to 1.5 periods a phase. A flood that starves a node of CPU time can cause that.
