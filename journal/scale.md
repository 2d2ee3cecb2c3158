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

Periods of 200 and 150 ms now serve 100% and 99.96%. **100 ms still serves nothing**, although it certifies a batch every few slots. A slot needs 5.3 ms x 300 / 32 = 50 ms of every core and a 60 ms chain of steps, so it would fit.
But a round that begins late takes its anchors over the 30 ms in which members check the previous certificate, and its time is then older than the 50 ms bound when voters see it.

**1,000 members are bistable.** Four runs settled, at a p50 of 202 to 305 ms and a p99 of 360 to 485 ms. Three later ones, on slower hosts, stayed overloaded. The floor is 1,000 / 300 of 40 ms, about 130 ms. In the overloaded state a slot carried 95 MB.

The cause is evidence. Each failed round leaves unexpected statements, whose claims then fail more rounds. Confining the lab to 26 vCPUs reproduces it; both rows have the partial hedge:

| Evidence visits in a turn | Evidence frames a second | Served | Wait p50 / p99 |
| --- | --- | --- | --- |
| as built, up to 74 | 25,000 to 70,000 | 0% | 1,553 / 2,662 ms |
| at most 2 for each reason, and 4 in all; a throwaway build | 9,000 | 100% | 180 / 274 ms |

That limit was not kept: a sweep of 1,000 peers would take minutes, and proofs are promised within 10 s. What is needed is fewer claims for a round that failed without any conflict, not slower ones.

## 333 liars

With 3f+1 members and silent liars, every honest member is needed in every round. On 30 machines the first run stalled for 150 s. The liars' flood converges on one member until the batch changes: 33,000 frames a second for one thread.
Its anchor was then presumably outside the window in every round. A budget that the peers share (`22d30b0`) cut the longest stall to 30 s, but only 1.9% were served, and proofs took up to 34 s.
The attack's traffic grows with the square of the member count, such as 222,000 false carry requests a batch, and the machines' tunnels carry all of it. Which of the two limits binds was not determined.

## What breaks first at 10,000

These are estimates from the costs above, for a machine for each member. The format allows 4,096 members.

1. **Evidence under attack.** A node visits 50 peers a slot, so one sweep takes 100 s. The 10 s bound needs sweeps through a relay structure; it already fails at 1,000.
2. **The coordinator.** It receives 10,000 anchors and checks 6,667 (90 ms of CPU), receives 13,000 votes and sends 23,000 frames (about 1 s of CPU). That needs 16 cores, or the [aggregation tree](alternatives.md). An audit response is over 1 MB.
3. **The mesh.** 10,000 links take about 250 MB and, at each restart, 5 s of handshakes and 20,000 recovery frames. Datagrams remove most of that.
4. **Certificates** grow to 3 kB by their two bitmaps. A member's two pairing checks stay the same.
