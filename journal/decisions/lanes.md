# The rules of lanes

[The manual](../../docs/internals/lanes.md) has the rules. This entry has the reasons, and what a simulation refuted. [Lanes on sockets](lanes-on-sockets.md) has the measurements on real processes.

## Problem

At commit 981e2424 a leader uploaded 4.4 times each batch, and overload collapsed: 31 firms on loopback made 16,600 of 50,000 entries a second final.
In a model of 300 firms at six sites, a tuned version of that design reached a p99 of 2.9 s at 100,000 a second, and 5.1 s with 99 silent. Lanes reached 2.0 and 2.2 s.
They follow Autobahn. An abstract model of 7 members had then found twelve defects in their first design. Each is now a mutation of the simulation.

## Content and state show their kind

Lanes must start in version 2, where no header marks the switch.

| Option | Result |
| --- | --- |
| A marker at the start of the content | Unsafe. Earlier storers never read the content, so a lying leader can have sealed the marker. That batch was `invalid`, and a later replay would apply unverified `Open`s. |
| Another domain for the descriptor's state hash | Authentic, but a gateway that has just restored a state lacks the states of the next descriptors, and cannot tell. |
| **Bit 31 of `content_size`** | Earlier storers refused such a size, and verifiers treat the field as opaque. |

The state lists only opened lanes, so it keeps its bytes until the first `Open`, and needs no conversion.
A batch of runs can follow a cut, if it was signed before the switch while its parent was still open. Without the rule that a run delivers nothing after an `Open`,
the simulation makes a pending entry final twice (mutation `RunAfterOpen`).

On real processes, a devnet of 4 gateways of commit 981e2424 in version 2 was stopped and started again with lanes. An earlier key stayed final, the next entry got the next sequence,
and that commit's `laketon verify` accepted the proofs of both. No entry was pending at that switch.

## Changes from the modelled design

| Change | Reason |
| --- | --- |
| The machine sees only headers, and returns curve arithmetic as jobs. | It has no work for each entry, and no key is touched under its lock. |
| The header has `chunk_key` and `weight`. | A chunk can be checked without any state, also before its `Open` is applied. |
| A storer checks that it holds a chain, and keeps no set of acknowledged tips. | The meaning is the same, and it survives a restart or a lost request. |
| Repair starts at a cut, not at each certificate. | Only leaders, and storers that lack a chunk, compute pairings. |
| A lane records its identity key. | A rotation closes it without the previous member set. |
| An invalid signature excludes its sender for 1,024 batches, not 64. | A member of 300 leads once in 300 batches. |
| Random lanes get one chunk before the smallest get more. | Smallest first lets many small lying lanes exclude one larger chunk forever. |

## The standby

| Option | Result |
| --- | --- |
| Every start supersedes, and a superseded gateway waits for its operator | It needs a flag and a manual step, and restarts by a health check loop. |
| The standby probes the active gateway | A partition between the two makes them alternate. |
| Heartbeats to the batch's leader | Three lying leaders in a row, 4% of the time, cause a takeover. |
| Heartbeats to 16 rotating witnesses | Built first. Review found that 64 liars with consecutive indexes cover four batches. |
| **16 random witnesses, and a poll of all before a takeover** | It costs 16 frames a batch. A simulated takeover takes 2.5 to 3.0 s at a round trip of 160 ms. |

Witnesses first kept one heartbeat for each generation. A gateway that started late opened a generation that another already held, and its heartbeats replaced the holder's.
Its next poll then found none that verified, and it superseded a running gateway: in 3 of 160 runs of a test with real gateways. The simulation had missed it,
because it allows takeovers while faults last. Witnesses now keep a heartbeat for each chunk key.

## Overload

Simulated: 13 members, 5 of them posting, `L` = 4 MiB, a round trip of 80 ms, one seed. Figures are the final share of the downlink's rate over 30 s.
The steps are cumulative, and were not measured alone. Before the second row, chunks had inflated weights, which overstates repair, and the faster link had 4 MiB/s.

| Step | 2 MiB/s, offered twice | 8 times | 1 MiB/s, offered twice | 8 times |
| --- | --- | --- | --- | --- |
| max-min share, and a rate scaled toward a target certification time | 75% | 51% | 101% | 19% |
| a window for repair; no batch fetch while chunks arrive | 83% | 15% | 97% | 20% |
| repeat only the first uncertified slot, with a longer back-off; one target for all lanes | 100% | 90% | 100% | 100% |
| request a full slot's certificate at once; slow growth after congestion | 93% | 93% | 96% | 98% |

- At first, repair carried a third as many bytes as the broadcasts and completed no chunk: all were only queued.
- The wrong guess was that repair caused the whole collapse. Owners that repeated all uncertified chunks kept the queues above their own timeout.
- The third row looks best, but oscillated with queues of up to 23 s, and fell to 5% for seconds. A backlog left at the slot's start, and its certificate was requested at the end, so it measured no queue and the rate quadrupled. In the last row the queues stay below 2 s.
- While each lane took its target from its own shortest sample, one had five times the rate of another. In the last row the ratio is at most 1.3.

Where `L` is the limit, one firm alone gets 99.7% of it at twice that load, and a firm below its share keeps its full rate.

## Busy processors

On 60 machines with five firms each, 73 of 79 batches were void and 6 entries a second final. A cut was timed for its deadline without slack, and nothing reacted to a void batch.
The rate control could not help: it limits bytes, while a small chunk costs five frames and a signature at every gateway.

Simulated with one serial processor for each of 25 gateways, all posting, at a round trip of 265 ms and `seal_lag` 3. One seed, 118 batches; the three changes were measured together.

| Time for a frame | Before: void; p99 | Earlier cuts, longer slots, certificates only to leaders |
| --- | --- | --- |
| 0.5 ms | 0; 1.45 s | 0; 1.45 s |
| 3 ms | 0; 1.55 s | 4; 2.2 s |
| 4 ms | all | 15; 4.9 s, at the full rate |
| 7 ms | all | 13; 6.0 s, at the full rate |
| 9 ms | all | all: the cut's own frames exceed its deadline |

Longer slots harm a load whose cost is bytes, because each becomes a burst ahead of the cut. With 13 members whose one serial processor handles 10 MB/s, at three round trips:

| Reaction of a large lane | Offered 80%: p99 | Offered 2 and 8 times: final share of the capacity |
| --- | --- | --- |
| longer slots | 5.4 to 21 s | 52 to 65% |
| **slots smaller by a quarter** | 1.3 to 15 s | 47 to 66% |
| also a growth of 1 to 2% for the next 32 to 128 slots | 17 to 56 s | 5 to 19%: it never regains what slow certificates take |

So processors that are saturated by bytes lose a third to a half of their throughput in this model. It is pessimistic, since it queues a cut behind all earlier chunks.
Those runs had `L` = 20 MiB. With 4 MiB, which these processors carry, four times the load kept the full 8.4 MB/s.

Before that last change, on real processes, 12 firms at six emulated sites shared 3 cores of a busy host. In single runs of 50 batches, the void ones fell from 29 to 7 at 15,000 entries a second,
and from 37 to 17 at 40,000. The final rates rose only from 4,000 to 5,200, and from 2,100 to 2,900, so this is no proof that throughput holds.

## Overload on real processes

13 firms, their nodes and the load generator on 8 cores of a quiet host, on loopback and tmpfs, `L` = 20 MiB: `laketon devnet --lanes` and `laketon-lab entries`, 15 s after 6 s of warm-up.
Three alternating runs. The later commit has the reactions to void batches, and also other changes to frames and to the stream's encoding.

| Offered a second | b1ad589d: final a second; p99 in s; void batches of 30 | cfabaad7 |
| --- | --- | --- |
| 50,000 of 200 bytes | all; 1.5, 1.3, 1.3; none | all; 1.3, 1.3, 1.3; none |
| 100,000 | 70,300, all, all; 15.2, 1.8, 1.9; 7, 0, 0 | all; 1.7, 2.4, 1.7; none |
| 200,000 | 55,400, 108,000, 82,300; backlog; 20, 4, 4 | 119,900, 116,000, 150,800; backlog; 1, 1, 1 |
| 15,000 of 2 kB, one firm | 9,200, 13,000, 12,500; backlog; none | 12,000, 11,600, 13,600; backlog; none |

One firm alone misses 15,000 a second, for a cause that is not yet measured. No batch was void, and its own stream was nearly always the last, which points at its gateway and not at its allowance.

## Found by the simulation

An owner replaced its collection every 24 batches to keep the tip fresh, which restarted a timeout that slow samples had raised above that. It never repeated a lost chunk.
The timeout now belongs to the owner, and a sample more than a period above the shortest is ignored.

A slot's end followed the last certificate's arrival, whose jitter made about one slot in 17 miss its cut. It now follows the earliest phase of the last 8.

Three mutations survived 500 histories until the liars hoarded certificates and outages outlasted them: deletion at expiry, a tip of another member set, and no renewal.

## Costs at 300 members

One core of a shared AMD EPYC host, three runs: `go test -bench . -cpu 1 ./internal/gateway/lane/rules ./internal/gateway/lanekeys`.

| Work | Each | In a slot with all lanes active |
| --- | --- | --- |
| the state machine | | 1.2 to 1.8 ms |
| an acknowledgement | 82 to 90 µs | 27 ms |
| the owner's aggregation and check | 1.1 to 1.3 ms | 1 or 2 of them |
| 16 certificates at a leader | 7.2 to 7.9 ms | 150 ms, once in 300 batches |
| an `Open`'s proof of possession | 0.8 to 1.0 ms | up to 67 ms |

With 100 members, of which 33 sent their chunks to just enough signers, and a round trip of 265 ms, none of 25 honest leaders' batches was void (simulated, without link limits).

## Open

- If `L` exceeds what the processors carry, overload voids about a sixth of the simulated batches. A cut needs priority over chunks in the gateway's own work.
- Gateways refuse lanes while `pending/` has entries. The simulation queues those first, under the assumption that the firm runs one gateway until they are final. Nothing enforces that yet.
- One firm alone reaches 11,600 to 13,600 entries of 2 kB a second. Its gateway has not been profiled.
- Liars that reopen in every batch cost each storer up to 64 proofs of possession a slot.
- Each batch record holds all lanes, 68 kB at 300 members, although their keys rarely change.
- Simulated liars answer repair quickly or never. Those that answer just before each timeout are untested, and so are uplink limits and the relays' enforcement of allowances.
- A flood leaves a heavy firm only its max-min share. Weights are the consortium's decision.
- A leaving member's last chunks can be delivered by batches whose outcome it does not learn.
