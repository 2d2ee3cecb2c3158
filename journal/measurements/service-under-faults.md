# Keeping the pace under faults at 300 processes

No run below broke a safety promise. This entry is about slots that were late or missed. Each figure is one run. "Machines" are virtual machines of
8 vCPUs whose network is a user-space tunnel, which costs CPU and loses packets in bursts; "one host" is the 32-vCPU machine of [baseline.md](baseline.md).

## Congestion collapse

The first runs on four machines collapsed. One paused coordinator made 7 of the next 18 slots miss; crash loops missed 27 of 70; and 1,000 processes on one host
certified nothing in four minutes. The simulator had shown none of it, because it charges no CPU time. A profile and per-kind message counts found
five places where one late round made every node send to many peers, which made the next round late.

| Amplifier | How it was seen | Change |
| --- | --- | --- |
| Every holder of a failed round's proposal announced it to every peer as possible evidence | 54% of the nodes' CPU at 1,000 members | rendezvous members, [evidence-reconciliation.md](../decisions/evidence-reconciliation.md) |
| All members found their stamps left out and asked everyone to carry them | 7,495 `not-included` refusals in 50 s | a sample of carriers first, [stamp-trees.md](../decisions/stamp-trees.md) |
| Liars subscribed to certificates at every member | 30,000 pushes a slot | a member may subscribe only at its 12 relays |
| Liars requested 256 old certificates at a time | by reading the flood's requests | each peer has its own share of the history rate |
| Liars' claims of progress were followed up without end | up to 20,000 sync requests a second | a claim that brought nothing silences that peer's claims for `n/16` periods |

Timeouts made it worse. While 99 liars are silent, 200 of the 201 honest members must commit, so two early skip votes fail a round and cost a repeat. A member that has prepared now waits
the full 300 ms, the commit timeout's minimum went from 62 to 125 ms, and a coordinator counts as slow from 250 ms instead of 125.

The changes were not timed one by one, for lack of machine time:

| `lying-members` on one host, epochs of 4 batches | Served within the slot |
| --- | --- |
| before (45 s) | 44% |
| with relays, history shares, the timeouts and the sample of carriers (35 s) | 93.4% |
| with the rendezvous members and the silenced claims too (3 min) | 97.7% |

After them, the coordinator and crash-loop scenarios missed no slot on several machines.

## Floods at default parameters

At default parameters on ten machines, with the coordinator restarted every 20 s to bring liars into the role:

| Liars | Slots | Served within the slot | Slots missed |
| --- | --- | --- | --- |
| every behaviour, five seeds | 3,000 | 98.6, 96.7, 97.8, 98.0 and 97.8% | 32 |
| all but the six that only add traffic (floods, filler votes, eight-variant votes, false carry requests) | 600 | 100% | 0 |

So the misses come from volume, not from the protocol's reaction to lies. The traces show two patterns. A certificate's fan-out sometimes reaches a third of the members 200 ms late,
which is one TCP retransmission timeout. And gaps of 3 to 5 s, in which no honest member proposes, often follow a coordinator's restart. The likely cause, not confirmed: the liars are silent, one honest member is
recovering, and half of the flood converges on another, which has one thread and a budget of 128 frames a slot from each of 99 peers. That leaves 199 members.

Counting frames by kind, on one host, showed where the volume came from. A frame costs about 100 µs there, both ends together.

| Amplifier | Frames | Change | Frames after |
| --- | --- | --- | --- |
| After a failed round every member had subscribed at six relays, which pushed the retry's certificates | 18,000 to 25,000 a second in a run of failures | pushes only for the round that was asked about, `fa942ef` | 2,500 to 3,100 |
| False carry requests, one reply each | 19,000 a batch | none for proven cheaters, `4fc0ed3` | 6,700 |
| Claims about votes for distant rounds | 50 a node and slot, simulated | fuller frames | 24 |
| Background work ran by the clock, in the middle of a slot, which is when retries happen | | it waits for the engine's round, `4fc0ed3` | |
| One request made a node read 256 certificates | | paced, and shared among the peers | |
| A flood's target read every frame at once | 5,000 to 12,500 a slot | a faulty peer's link pauses during a round, `eb933f2`; a shared voting budget, `22d30b0` | |

The effect of each on the served share could not be separated. Eighty-second runs of unchanged code gave 68 to 98%, following the 0 to 34% of the CPU that the host's other tenants took.
Together, before `22d30b0`, the whole scenario gave 99.75% on one host: 3,000 batches in 3,000 slots, with 27 rounds under lying coordinators. `evidence-flood` on that host went from a p99 of 206 ms to 110.

The 1,489 late pairs are in about eight slots, most just after one of the 75 restarts. The restarted member is then absent, so while the liars are silent all 200 others are needed, and each convicted or silent successor costs a
skip round of 60 to 130 ms. Two or three of those use up the slot. Not built: returning the role to a coordinator that has served well, which needs state in the header.

### Lying successors

The simulator reproduces those misses: 48 members with 15 liars, 600 restarts of the coordinator, one in every 20 s. The figures are the pairs not served within their slot.

| Change | 6 to 20 ms each way | 25 to 42 ms |
| --- | --- | --- |
| `0b2d5a8` | 0.169% | 0.754% |
| a hedge that waits for arriving votes; 200 ms after a prepare vote; spent rounds, `4be283a` | 0.161% | |
| a new coordinator gets the baseline for its proposal, not the timeouts that its predecessor trained | 0.087% | 0.992% |
| its later phases too | 0.079% | 0.892% |
| 3/4 of the baseline for the proposal | 0.082% | 0.753% |
| the hedge measures the rate in eighths of its delay, and does not stretch | 0.082% | 0.483% |
| no limit from the baseline while timeouts are stretched, for overloaded clusters | 0.094% | 0.513% |

A *spent* round follows a late commit certificate: members had prepared the standby's repeat, so they could not prepare the next header, and waited 300 ms. They now skip at once. In a test of slow liars, seeds with a miss fell from 3 of 12 to 0 of 80.

Wrong guess: to end a term after four slow batches if it is slow from its start (`1eacc47`). `three-regions` then served 94%, because only one region found a far coordinator slow, and its skip votes broke the commit quorum.
That was withdrawn, and the coordinator is now told of such votes and resigns (`723f833`). Over 16 simulated runs in unequal regions, missed slots were 21 at `0b2d5a8`, 26 with the wrong guess and 5 after.

On real processes `lying-members-default` showed no gain: 99.68% against 99.75%, with up to 10% of the CPU stolen for three minutes. An earlier run had two late slots in its first 820 s, and then collapsed to 93% while 18 to 31% was stolen.
`lying-members` served 99.2%, against 97.7%. Each lying successor still costs a timeout and a skip round, about 150 ms, so three in a row lose the slot; one restart in 27 meets three. [retries.md](../decisions/retries.md) continues this.

The lab's emulated regions had delivered all frames on one goroutine, which a paused link blocked. With liars, such a cluster never started. Each peer now has its own, and 150 s of `hosts-regions-liars` on one host served 99.95%.

### Clock spread across regions

A first run with liars across regions stalled for 70 s. A quarter of its machines' clocks were 100 ms slow, so the spread, the round trip and processing exceeded the time bound, and with silent liars no member can be spared.
The simulator reproduces a milder form: 62 of 600 slots are late with a spread of 160 ms. Wrong guess: that liars pulled the median to the slow clocks. Dropping the earliest anchors left 59, and waiting for more anchors made it 101. Neither was kept.
With synchronized clocks the longest gap was 6 s, and 87.7% were served. Nearly all misses came in the last 200 s, and one machine had lost a fifth of its CPU over the run; that is the likely cause, not a proven one.

## Catching up after five minutes

A client's stream has no gaps, so it is current only once its node has fetched and verified the 600 batches that it missed. A 20 s partition heals in under 2 s.

| Change | 90 of 300 cut off, one host | 75 cut off, on three of 12 machines | 75 cut off, all on one of four machines |
| --- | --- | --- | --- |
| one check for each certificate, with a sleep after it | | | 16 s |
| batch checks, no sleep in a gap under 2,048 | 5.6 s, 3 slots missed | 4.9 s | 11.4 s, 2 slots missed |
| redials spread over up to 10 s, and the next peer asked at once | 3.3 s, no slot missed | 4.5 s | 11.8 s, no slot missed |

The times on machines include 0.5 to 1 s by which the heal came late. The sleep had been meant to last 1 ms, and timer slack made it 5. Wrong guess: that handshakes were what remained. Spreading them saved
the missed slots, but on the machines hardly any time. The time follows the number of cut-off nodes for each core, so it is the back-fill: about 0.3 s of CPU for each node, and 75 nodes on 8 vCPUs. A node with a machine of its own was not measured.
[Grouped batch checks](../decisions/audit-batch-verification.md), one round trip for 1,024 batches, and a lab client that checks a backlog as one batch then gave 1.7 s on the host and 7.0 s on four machines, where the heal came 1.3 s late.
Part of the earlier times had been that client's 600 single checks. On four machines the 75 nodes also share 17,000 handshakes and 90,000 events.
Fetching the oldest missing batches first would not help the client, which waits for all of them.

## The scenarios for several machines, on one

With network namespaces, `hosts-power-loss` and `hosts-long-partition` passed when they first ran on one host (catch-up 1.8 s). On `1031be4` each failed one limit on timing, with 3.3 and 4.9% of the CPU stolen. Neither was repeated.

- `hosts-long-partition` caught up in 3.5 s against 3.
- `hosts-power-loss` missed 3 slots. Each came within 1.5 s after some 20 processes had started together, ten of them with a lost disk. In those seconds a status request took up to 594 ms, and two coordinators sent
  their proposal 260 ms into the slot. That points at the shared cores, without proving it.

To rule out the three product commits between the two, `a92a2df` and `1031be4` alternated on `hosts-power-loss --duration 35s`, which has its faults closer together. They missed 5, 8 and 4 slots against 4, 3 and 4, mostly
after the power loss everywhere. The older commit's runs had more steal, so this shows no regression and no gain.

`hosts-regions-liars` served all but one of 217,080 pairs when it first ran, and 98.3% on `1031be4` with 3.6% stolen. The same two commits then alternated on 160 s of it. All six runs served 100%,
with p99s of 339, 280 and 328 ms against 332, 328 and 283. The full nine minutes were not repeated.
