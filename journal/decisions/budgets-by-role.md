# Budgets by role, and what a node owes a proved member

## Problem

Every link had the budgets of a collector's link, and a member kept them after it was proved Byzantine. Floods within them cost a node 0.4 cores,
and 1,000 members with 333 liars [saturated the test machines' tunnels](../measurements/scale-under-attack.md).

These are frames for each honest node and slot, in 40 simulated slots of `large_attacked` with every behaviour switched on at the first. Cells give seeds 1 and 2.
Simulated floods are 20 frames a second, a tenth of the lab's. A TLS frame also costs an acknowledgement.

| Frames | No collector | Collector |
| --- | --- | --- |
| from honest members | 43, 34 | 2,349, 2,246 |
| of those, votes | 0 | 1,902, 1,889 |
| of those, evidence | 13, 4 | 56, under 5 |
| from liars | 96, 165 | 577, 649 |
| of those, votes over TLS, mostly conflicting ones | 32, 90 | 33, 76 |
| of those, false carry requests | 54, 65 | 53, 54 |
| to honest members | 67, 56 | 961, 932 |
| to liars | 79, 91 | 486, 464 |
| of those, carry proofs | 50, 64 | 50, 53 |

So liars cause 60 to 75% of an ordinary node's frames, and a quarter of a collector's. 147 and 146 of them were proved everywhere within 2 s, and went on sending.
The simulator, whose nodes have their own cores and uplinks, served 97.5% and 100%.

In the traces of 197 machines, where half of the rounds failed, a collector received 757 skip votes, 756 prepare votes, 609 commit votes, 432 complaints and 389 requests for the proposal in a slot.

**Wrong guess: evidence.** A node sent 4 to 13 evidence frames a slot, and made 7 and 191 checks in the whole run. It needs one proof for each liar, and at worst
one page of claims for each peer in 3 s, whatever the number of liars. Neither was changed.

## A proved member

| Option | Result |
| --- | --- |
| close all its links | not built: its operator could not follow the chain, and its votes would be lost |
| a small budget at every node | not built: liars that keep the pool empty could cut a repaired member off everywhere |
| **a small budget, except at collectors and at 32 random nodes, and not during a stall** | chosen |

| | Before | After |
| --- | --- | --- |
| simulator as above: frames from liars | 96, 165 | 82, 86 |
| frames to liars | 79, 91 | 68, 63 |
| closed links after 18 s | 69, 8 | 140, 136 |
| `evidence-flood`, 300 processes: packets a second in the last 14 s, against 8,000 before the flood | 64,000 | 23,000 |
| every behaviour, 600 processes without delays for 40 s: served; longest gap; last proof | 1%; 19.3 s; 19.8 s | 5%; 11.7 s; 12.9 s |

The last row saturated the host in both runs, beside other jobs and with different draws of behaviours, so it shows no gain. Separate machines have not run the change.
Closing a link costs a reset, a redial and its refusal, at the time when the proofs are being verified.
The first `evidence-flood` with it, at a load average of 90, **failed**: clients that poll every 5 s saw the last proof after 10.3 s, and the p99 tripled. Without it, it took 8.8 s and passed.
The dialers of expelled peers each woke once a second, and now share one wake-up; that gain was not measured by itself.
A second run, at a load average of 275, missed no slot and had every proof in 9.6 s, but **its p99 was 4.3 times the quiet one, against a limit of 2**.
Whether the host's load or the closing of about 16,000 links caused the two failures is not established. `liars-convicted` passed, with 100% served and every proof in 1.8 s.

## Links without a collector

`go test ./internal/lab/flood -bench . -benchtime 20x`, in cores of the flooded node, one run each at load averages of 12 to 170. A quiet node takes 0.02, and a quiet coordinator 0.13.
The first two columns are over 8 s. All include the initial bursts.

| Each of 99 flooders sends, per second | Before | Excess batched or dropped | And expelled or left unread above 8 a second (chosen) |
| --- | --- | --- | --- |
| 32 votes over TLS, 75 datagrams | 0.48 | 0.31, 0.28 | 0.24, 0.19; 0.12 after the bursts; 93 expelled within 7 s |
| 32 votes over TLS, 14 datagrams, 28 frames of the other lanes | | | 0.25, 0.24; 0.21 after the bursts |
| 6 and 6 | 0.06 | 0.07 | |
| 32 and 75 to the coordinator | 0.56 | 0.53, 0.59 | the same budgets |

No node used more than 58 MB. **Batching alone gained less than expected**: a dropped datagram still costs a wake-up. A third of the profile was the scheduler, and the rest was flat.
One further run of the first row gave 0.44 and expelled nobody. Its target was probably one of the first coordinators' successors, so the benchmark now takes targets from the end of the order.
Excess frames expel nobody, because an honest refetch of history has that rate. In 120 simulated seeds of 64 members no honest member was expelled.

Untried: smaller pools. The six flooders that the pools still covered account for most of the 0.12 cores.

## What no receiver can stop

- **Packets that are sent anyway.** Half of the lab's flood, 33,000 frames a second, goes to one member, and a datagram flood sends it all 67,000. Closing a link stops only a sender that cooperates.
  The other half is 0.15 frames a second on each link, or 50 for each node, which honest requests reach too.
- **A voter's rate, to a collector.** At 1,000 members the limits are 24 frames and 30 datagrams a second, so 333 members that are never expelled can send it 18,000.
  An ordinary node's limit fell from about 27,000 to 10,000, by computation.
- **False carry requests of unproved members**, 42 to 53 a slot, each with one proof in reply. They are now most of what liars cause. A censored member sends the same.
  Replies from a sample of the carriers were not built: a coordinator can leave a single honest carrier with a path, and a liar would ask again.

## On an idle host and on machines

`evidence-flood` passed on an idle host with the restriction on: a p99 of 1.23 times the quiet figure, and proofs at the polling clients after 7.9 s. So its two failures above needed the other jobs' load.
On 30 machines in three regions, one run of 120 slots each, `pace-silent-both-losses` served 100% at a p99 of 278 ms. `pace-liars-both-losses` served 100% under honest coordinators, and its busiest node used 0.11 cores and 68 MB.
1,000 members have not run on machines with these budgets.
