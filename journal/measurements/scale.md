# 1,000 members, short periods, and what breaks at 10,000

1,000 members on one host and a 100 ms period at 300 are the same problem: a healthy round takes half of the period or more. At first neither gave a result.
All figures are single runs on 32-vCPU virtual machines, whose speed varied by a third between runs.

## Starting

| Cost at 1,000 | Change | Gain |
| --- | --- | --- |
| Each node validated the genesis | it records what it has validated | 1,100 to 160 ms a node |
| A third of the handshakes were duplicates, from dials in both directions | each member is the first dialer for half of its peers, and waits for an inbound handshake, `b55a5a8` | with the next row, ready in 59 s instead of 83 |
| Recovery requests were repeated each period: over 100,000 frames a second at 300 with a 200 ms period | backoff while the round stays the same | |

Later runs were ready in 60 to 92 s. The floor is 499,500 handshakes of 0.7 ms on 16 cores, 22 s; the kernel's share and two million recovery frames double that.

## Leaving overload

| Fault | How it showed | Change |
| --- | --- | --- |
| Timeouts were fractions of the period, so they failed healthy rounds | a 100 ms period allows 60 ms | they stretch to those of four round times once they have failed three rounds, `792a2fd` |
| A retry's coordinator enters the round first, took the median for too far from its own anchor, and waited | every proposal was stale | a time that its clock has passed is accepted |
| Tickets had been announced before the links were up, so 200 anchors cited 200 tickets | building a proposal took 19 to 37 ms | the lowest is announced again; with the next row, ready in 10 s instead of 85 at a 100 ms period |
| Evidence budgets were per period | 29% of the CPU at 100 ms | they stay those of 500 ms |
| One late vote made the coordinator ask everyone for many batches | at 1,000 those slots ended at 380 to 410 ms instead of 250 | a few substitutes first, `25493af`; not timed by itself |
| The coordinator's senders lost their cores to the members that they woke | the last fan-out took 113 ms at 1,000, on the datagram branch | time slices of 20 ms: 69 ms on the mesh |

Wrong guess: to stretch timeouts whenever a round takes a quarter of the period. A lying coordinator across regions then cost 10 slots instead of 4 in the simulator.

Periods of 200 and 150 ms then served 100% and 99.96%. **100 ms still served nothing**, although it certified a batch every few slots. A slot needs 5.3 ms x 300 / 32 = 50 ms of every core and a 60 ms chain of steps, so it would fit.
But a round that begins late takes its anchors over the 30 ms in which members check the previous certificate, and its time is then older than the 50 ms bound when voters see it.

**1,000 members were bistable.** Four runs settled, at a p50 of 202 to 305 ms and a p99 of 360 to 485 ms. Three later ones, on slower hosts, stayed overloaded. The floor is 1,000 / 300 of 40 ms, about 130 ms. In the overloaded state a slot carried 95 MB.

The cause is evidence. Each failed round leaves unexpected statements, whose claims then fail more rounds. Confining the lab to 26 vCPUs reproduces it; both rows have the partial hedge:

| Evidence visits in a turn | Evidence frames a second | Served | Wait p50 / p99 |
| --- | --- | --- | --- |
| as built, up to 74 | 25,000 to 70,000 | 0% | 1,553 / 2,662 ms |
| at most 2 for each reason, and 4 in all; a throwaway build | 9,000 | 100% | 180 / 274 ms |

That limit was not kept: a sweep of 1,000 peers would take minutes, and proofs are promised within 10 s. What is needed is fewer claims for a round that failed without any conflict, not slower ones.

## Ending the overload

Counting frames by the function that sends them found the rest. The gains are frame counts or single runs on a host that lost up to 13% of its CPU; the table after them has the timings.

| Amplifier | Change | Its own gain |
| --- | --- | --- |
| Each holder of a failed proposal told f+1 members | [gossip to 32](../decisions/evidence-reconciliation.md), `c566f19` | on 26 vCPUs, 100% served instead of 0%, with a p99 of 433 ms |
| Each evidence step scanned all members, 13% of the CPU after failed rounds | worklists, `2ca24c8` | 105 to 142 µs a step became 21 to 25 |
| A slow coordinator made every member subscribe at six relays | subscribe only if its own copy never comes, `c999cf9` | pushes at 100 ms fell from 7,000 to 13,000 a second to at most 1,000; still 0% served |
| Busy voters made the coordinator ask all reserves | wait while votes keep arriving, `50b4464`, `3cae03c` | 1 hedge in 80 slots at 1,000 |
| A voter that became a reserve timed out before the commit certificate | its timeout covers a batch, `d32140f` | it had been up to 350 skip votes a round |
| Two to five tickets were broadcast in each slot at 1,000 | the lowest ranks get most of the window, `46ffbdf` | one to three |
| The mid-slot work began at 250 ms, in the tail of the round | at 300 ms, `13d8b41` | not timed by itself |

At 100 ms that was not enough. A trace of the coordinator showed why: after a late round it is still sending the certificate while the next anchors are taken, and reads them up to 70 ms after their median.
Rounds then alternate between success and a stale time. Making a late round wait for the next slot ends that.

Three alternating runs each, on a machine that ran nothing else:

| | `0b2d5a8` | `36a0d44` | With the wait for the next slot | `fe34db5`, on another machine |
| --- | --- | --- | --- | --- |
| Served at 100 ms | 0.3, 0.4, 18% | 0.3, 0.3, 0.8% | 97, 65, 1.3% | 100, 84, 100% |
| p99 at 1,000, ms | 2,909, 495, 493 | 309, 282, 414 | | 245, 351, 228, after a longer warm-up |
| Ready at 1,000, s | 71, 64, 51 | 62, 58, 59 | | 71, 67, 63 |
| Longest wait when the coordinator fails, ms | 468, 452, 452 | 372, 350, 435 | | 368, 370, 370 |

The run with 1.3% lost 2.9% of its CPU, and the two others at most 0.5%. The first form of the wait (`350d1e4`) applied to every slow cluster. In the simulator, at 58 ms each way, members disagreed about it, and a
stale proposal cost three more slots. So it applies only under a time bound of at most 75 ms, which no network across regions can use.

After the [changes to retries](../decisions/retries.md) and [redials](../decisions/peer-links.md#which-links-return-first), again alternately:

| | `d51d4e0` | `bf9e221` |
| --- | --- | --- |
| Served at 100 ms | 64.9, 100, 87.7% | 99.14, 99.997, 99.93% |
| p99 at 1,000, ms | 400, 209, 194 | 216, 200, 348 |
| Ready at 1,000, s | 73, 61, 60 | 58, 55, 65 |

Each side's worst run at 1,000 lost 1.4 and 2.3% of its CPU, and the others at most 0.4%. At 100 ms the longest wait fell from 655 to 117 ms.
An earlier series on `a92a2df` served 53% at 100 ms with 1.8% stolen, and 100% twice. With a warm-up of 10 s, its p99s at 1,000 were 500, 427 and 196 ms.

The start is spread thin: 34% TLS handshakes, 11% recovery messages, and nothing else above 6%. Datagrams were ready in 43 s ([alternatives](../decisions/alternatives.md)).

## 333 liars

With 3f+1 members and silent liars, every honest member is needed in every round. On 30 machines the first run stalled for 150 s. The liars' flood converges on one member until the batch changes: 33,000 frames a second for one thread.
Its anchor was then presumably outside the window in every round. A budget that the peers share (`22d30b0`) cut the longest stall to 30 s, but only 1.9% were served, and proofs took up to 34 s.
The attack's traffic grows with the square of the member count, such as 222,000 false carry requests a batch, and the machines' tunnels carry all of it. Which of the two limits binds was not determined.

The late proofs had a plain cause: a node's budgets were those of 300 members. They now grow with the count, and the slowest simulated case at 1,000 takes 8.2 s. That run on 30 machines was not repeated.
On one host, with the period 8 times as long and the rates divided by 8, all 60 slots were served, with a p99 of 0.38 periods and all proofs within 2.6. So the CPU of 30 machines suffices. That points at the tunnels, without proving it.
At full rates on one host, which has 32 of the 240 vCPUs that the scenario is sized for, two runs certified one batch in 3 minutes, and proofs took up to 117 and 147 s. So the 10 s have never been shown at 1,000 on real processes at full rates.

## What breaks first at 10,000

These are estimates from the costs above, for a machine for each member. The format allows 4,096 members.

1. **Evidence under attack.** To keep 10 s, a node must visit 1,700 peers a slot with claims of 1.3 kB each, and check 1,300 signatures. That needs sweeps through a relay structure, and claims without a bitmap.
2. **The coordinator.** It receives 10,000 anchors and checks 6,667 (90 ms of CPU), receives 13,000 votes and sends 23,000 frames (about 1 s of CPU). That needs 16 cores, or the [aggregation tree](../decisions/alternatives.md). An audit response is over 1 MB.
3. **The mesh.** 10,000 links take about 250 MB and, at each restart, 5 s of handshakes and 20,000 recovery frames. Datagrams remove most of that.
4. **Certificates** grow to 3 kB by their two bitmaps. A member's two pairing checks stay the same.
