# Availability certificates

## The problem

A lying leader could make a batch final and withhold its content. With 10 such leaders of 31, a third of the payments had an outcome that nobody could learn.
Gateways now store shards, and voters accept a seal only with `t` storage signatures of its digest. This entry covers the voters' side; [the protocol](../../docs/internals/gateway-protocol.md) has the rest.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where does the certificate travel? | Beside each claim, outside the signed bytes. | Inside the anchor: it changes `anchors_root`, and an audit of 200 anchors grows by 17.6 kB. Faulty storers can also make many certificates for one digest. |
| What is cached? | One valid certificate for each batch and digest, and a member sends only that. | Each distinct certificate: a pairing for every variant. |
| What does an audit check? | The leader's signature. The claim is not kept. | Keeping it, as without gateways: the auditor would cite a seal that it cannot support, and its next coordinator would expel it. |
| What bounds forgeries? | A failed check makes the sender an offender, and an offender's certificate is not checked. | Blaming the coordinator for a forwarded copy: a collector could frame it. |
| Does the vote log hold it? | No. After a restart the leader sends a logged seal only if the seal log or the gateway supplies the certificate again. | A new record format, to save one batch in a rare crash. |
| Who stands out of the lottery? | A member whose gateway has signed nothing for 12 batches, while others' certificates arrive. | A plain timeout: if all gateways failed, nobody would announce a ticket, and the coordinator would verify one from each anchor. |

The rejected options were reasoned, not built. Any kind of signature counts as a sign of the gateway, and the window is 12 batches, because a lying leader chooses its storers.

A node signs a gateway's statements one at a time, and with local keys off the voting loop. It answers repeats and conflicts from memory.
That memory does not survive a restart. Safety does not need it: each storage signature stands for a synced shard.

## Evidence

The simulator's oracle counts the honest storers of every recorded digest, apart from the signatures. Lying storers sign everything for a lying leader, which disperses to `t` or `t − 1` members.
Four [behaviours](../../docs/internals/lying-members.md#availability-behaviours) forge or strip certificates. 600 generated scenarios with faults passed, half of them with member changes.

| Mutation | First violation, in simulated time |
| --- | --- |
| no availability check | 4.5 s, with 0 honest storers |
| a threshold of `t − 1` | 5.5 s, with 2 of the required 3 |
| no signature check | 5.5 s, with 0 |

The rule was model-reviewed twice before it merged. One review found that an anchor took its certificate from the current due batch, although signing is asynchronous.
It now takes it from the anchor's own batch.

## Cost to the main job

`laketon-lab measure` ran beside `laketon-lab entries` on one 32-core EPYC host with one disk, three times for 27 s, alternately with a cluster without gateways.

| 31 members | Wait p99 | Node CPU for each member and slot | POST to stream p99 |
| --- | --- | --- | --- |
| no gateways | 33.0, 33.1, 33.2 ms | 14.0 to 14.2 ms | |
| 25,000 entries a second | 54.6, 45.6, 45.9 ms | 19.4 to 21.5 ms | 1.08 s in each run |

No slot was missed and no batch was void. The gateways and the load shared the nodes' cores and disk, so this is an upper bound for separate machines.

With 300 nodes and 300 gateways on that host, at 2,000 entries a second, the nodes certified only 5 to 11 batches in 54 slots at commit 7b33e9b8. Without gateways they missed none.
Running the gateways at nice +10 did not help, and was dropped: 2 to 6 batches in 44 slots, against 4 to 7 at commit 2728b470, in three runs each.
That comparison is weak, because the virtual cores waited 118 to 820 s in total for their host in each run.
