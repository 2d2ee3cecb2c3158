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

**They miss the goal.** 120 processes of the shipped binary were confined to one core with `taskset` for 20 s, in three alternating runs of each commit. 929a8fa certified 1, 1 and 1 of
the 40 slots, and 5a3d1ac 4, 5 and 4. Both had their full pace 3 s afterwards. A healthy slot took at least 1.2 s of CPU time on 32 cores, so the ideal is about 16, or more if one core
works more efficiently. These runs were not traced. The simulator's core serves work in order of arrival, whereas Linux gives the coordinator only an equal share: one of its passes took 1.5 s in the first trace.

## Costs and rejected options

- With a third silent, both losses and syncs of up to 90 ms, the p99 of 60 members rose from 294 to 346 ms, and with 70 ms of jitter from 275 to 373.
  Slowing retransmissions whenever `Q` is positive gave 420 and 439. A third of `Q` left the packet cap at 59% instead of 95%.
- Counting the backoff's constant in `Q` gained up to 11 points under a packet cap. But faulty members can cause a backoff, and would slow all loss repair for 1,024 batches.
- The higher limit outside the backoff gained about 10 points at a capacity of 30%, and would double what faulty members can train without a failed round.
- Dating a header another `Q/2` ahead changed nothing.
