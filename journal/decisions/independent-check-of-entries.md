# An independent check of entries

## Problem

Two changes altered when a payment counts as final: [a POST answers at finality](answer-at-finality.md), and lanes became an optional data plane.
Earlier designs had survived random faults and fallen to chosen pairs of events. So a model that wrote none of the code read it, chose such pairs, and ran them on real processes.

## Method

Four or five firms ran on one host, with two gateways at one of them. A Go and a TypeScript producer each sent 300 entries a second to that firm, of which 2% repeated an earlier key,
and a third producer sent to another firm. Every answer was recorded. The host's load average was 40 to 470 on 32 cores, so all times are noisy.

| Promise | Check of the record |
| --- | --- |
| An entry that got 200 is final once, at the answered position. | The batch, index and sequence of each answer equal those in the stream, and no key appears twice. |
| A producer's entries keep their order and data. | The stream has each producer's keys without a gap, and each member's sequences too. |
| All honest gateways serve one stream. | The lines of every gateway that is running and has caught up are equal. |
| A proof convinces a third party. | `laketon verify` of 981e2424 accepts 12 random proofs of each run. Today's binary verified those after the upgrade to format version 3. |
| A producer outlasts faults, or ends with an error. | It answers or fails every entry. Failed entries are compared with the stream. |

| Events, on both data planes unless stated | Combined with |
| --- | --- |
| A key rotation | SIGKILL 0 to 1.6 s after the handover; an empty disk; an old disk; a second gateway; on lanes, both gateways down during it |
| A rotation of all members | SIGKILL of all gateways, and one empty disk |
| A failover | SIGKILL of either gateway at several steps; a copied `data_dir`; SIGKILL of the node. On lanes also a pause, an empty or old disk, and two starts at once. Without lanes, an abandoned gateway that returns from a backup. |
| The firm leaves | SIGKILL of its active gateway; void batches in its last epoch |
| A joiner replaces a member | an empty disk at the handover; SIGKILL of the joiner's gateway |
| The upgrade to format version 3 | an empty disk at the handover; a rotation |
| No quorum for 26 s, or void batches for 24 s | further such outages with an empty or old disk |
| A full disk | SIGKILL; on lanes, a standby |
| 100 producers at the limit of 1,024 waiting requests | SIGKILL |
| A backlog of 60 s on lanes, and of 160 s without | nothing |
| nginx with `client_max_body_size 8m` and a timeout of 30 s | an empty disk; void batches for 27 s |

## Results

The 56 runs made 1.9 million entries final, and 663 proofs verified. No answered entry was lost, repeated, misplaced or out of order, and no two streams differed.

| Find | How | Outcome |
| --- | --- | --- |
| [A key of another application let a request overtake.](../bugs/shared-key-lets-request-overtake.md) | reading, then a test | Fixed by request ids. |
| [An entry that got 410 became final,](../bugs/refused-entry-of-leaving-firm-becomes-final.md) on both data planes. | real processes on lanes, a test without | Fixed, but for a short window without lanes. |
| After that fix, a producer never ended at a leaver on lanes. | real processes | Fixed. |
| [The rule for joiners](../bugs/new-member-id-repeats-payments.md) refused running applications at the upgrade. | reading | Narrowed. A joiner's directory of 981e2424 then took requests without `first_attempt_batch`, and with 1. |
| On lanes, a standby took 22 s to replace a gateway with a full disk. | real processes | Fixed: 2.8 s. |
| On lanes, the winner of two simultaneous starts was `ready`, but delivered nothing for over 3 s. | real processes | The route now follows the lane. The first answer then took 1.4 to 1.9 s. |

Two runs without lanes did not drain within their timeouts. One was the backlog, which moved at the firm's share of a batch. The other was the rotation of all members at a load average of 470,
with a latency of up to 143 s. At about 270 it had at most 5.6 s.

### The lab's scenarios

The six `gateway-*` scenarios with faults, censors, six sites and one disk ran at 12 members on both data planes, on three cores that also ran the checks above. No promise was violated. Two expectations of timing failed:

| Scenario | Failure | Comparison |
| --- | --- | --- |
| `gateway-unavailable-seals`, without lanes | 2 of 3 runs served 86% and 83% of the slots under honest coordinators, against 95%. | 981e2424 failed 1 of 2 simultaneous runs likewise, with 80%. |
| `gateway-own-faults`, on lanes | 1 of 4 runs served 87%, against 99%, and drained in over 5 s. | Its nodes waited 56 ms a slot for syncs, against 7 ms in two runs that passed. |

### Changed tests and oracles

| Change since 981e2424 | Judgment |
| --- | --- |
| Latency counts from the due instant to the last stream, and includes entries that are never final. | Stricter. |
| `acknowledged_entries_final` also expects the due entries. | Stricter. |
| A stopped gateway, or its slow disk, is an excuse. | As strict: only the new fault actions record those. |
| The hash of a batch's lines has 64 bits. | Enough, because only honest gateways are compared and none seeks a collision. |
| `PostEntriesExtendsTimeoutForSlowUpload` has a longer delay and deadline. | As strict: it still needs two doublings, and has the same 33 s to spare. |
| The lossy gateway in the step `gateway-examples` | Stricter: it also demands pipelining. |
| The older gateway tests send `Prefer: respond-async`. | Their oracles are unchanged. They no longer exercise the default answer. |
| `FirmRemovedWhileDownLearnsOutcomeOfEachEntry` waits for a condition instead of a period. | The same oracle. |
| `StreamContinuesAfterChangeThatReplacesAllMembers` passes `first_attempt_batch`. | Weaker, by the intended rule for new joiners. |
| The new promise `final_answers` | It compares only the batch of a post's last entry, and does not judge an answer whose batch the stream never showed. |

## Open

- Not tried: more than 12 members, separate machines, TLS, partitions or packet loss beyond the lab's scenarios, lying gateways during the chosen pairs, a power loss that drops unsynced writes during them,
  the eviction of keys, pruned batches, plain HTTP and `Prefer: respond-async` under faults, the stream through nginx, and the Python and Java examples.
- The switch of a running network to lanes does not exist yet, and needs this check again.
- A request's 5 s wait for `after` also runs while its predecessors wait for theirs. On a starved host, deep pipelines got `predecessor-unknown` without any loss, and were repeated.
- 100 producers at one gateway stayed correct, but repeated about 2,500 times in 40 s, and the slowest entry took 11 to 23 s across one restart.
