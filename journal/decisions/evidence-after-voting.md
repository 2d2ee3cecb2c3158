# Voting before evidence

## Problem

`evidence-flood` at 300 members on one host missed [3 to 14 slots](../measurements/costs-after-24168be.md). The run queue of its 32 cores held up to 800 threads.

- Each node limited evidence to 15% of a core at nominal costs. That is 45 cores in all, and nothing reacted to a wait for a core.
- A node followed every notice of a proof with a poll and a check. So each of 66 forgers cost each of 300 nodes a pairing, although a node samples only 32 peers.
- Each holder of a new proof notified all peers at the same instant.

## Changes

They apply on every host.

1. Passes of the evidence machine wait from a batch's opening until its delivery, for at most 300 ms and two thirds of the time. A proof or fork that the engine acts on does not wait.
2. The 15% also limits the elapsed time of the passes, from when each was due.
3. A node follows 2 notices a second at once, and 2 more in turn. It sends 10 a second, unless fewer than 8 peers read its proofs. Neither rate depends on the member count.
4. An accepted proposal no longer wakes the machine. An identical copy of a verified certificate is not logged.
5. The log of received statements is preallocated, so its sync commits no file system journal, and an append makes one system call instead of five.
6. The link monitor reads the TCP state only of links whose stream was written.

Single runs, on a host where other jobs kept the load average near 30. They do not separate the changes.

| Build | Slots missed | Wait p99 in the flood; before it, ms | Evidence frames that a node sends in a slot | Last proof, polled every 5 s |
| --- | --- | --- | --- | --- |
| 929a8fa | 14 | 4,395; 258 | 21.3 | 11.2 s |
| 1 to 3 | 12 | 3,871; 436 | 10.9 | 11.6 s |
| all, with the early round and [the queueing delay](overload.md) | 0 | 450; 71 | 7.7 | 9.6 s |

So pacing alone did not save the slots on that host. Three runs of 5a3d1ac on an otherwise idle machine of 32 cores followed, each after `laketon-lab bench --members 300 --duration 15s`.
**All miss the scenario's limit of twice the earlier p99.**

| Steal, core-seconds in 170 s | Slots missed | Wait p99 in the flood; before it, ms | Last proof | Benchmark: p50, p99 and CPU per member and slot, ms |
| --- | --- | --- | --- | --- |
| 426 | 5 | 2,212; 62 | 9.6 s | 93, 366, 14.2 |
| 373 | 5 | 2,601; 157 | 10.6 s | 36, 63, 9.9 |
| 52 | 0 | 157; 47 | 9.7 s | 34, 58, 9.5 |

With 60 members in three regions, the mean CPU time of all roles was 14.5, 14 and 12.5 ms a slot, against 18.5, 16 and 16.5 for 929a8fa. That includes group collectors and the early round.

## The polling interval is part of the measured delay

The checker counts a proof when its client has fetched it, so polling every 5 s adds up to 5 s. Alternating runs of the same node code on an otherwise idle machine of 32 cores:

| Polled every | Last proof, s | Slots missed | Wait p99 in the flood / before it, ms | Steal, core-seconds |
| --- | --- | --- | --- | --- |
| 5 s | 9.5, 10.01, 9.4 | 0, 1, 0 | 168 / 48, 1,227 / 52, 126 / 59 | 4, 31, 10 |
| 1 s | 5.6, 6.2, 5.9 | 0, 0, 0 | 113 / 51, 246 / 58, 82 / 47 | 19, 25, 2 |

Five of the six miss the limit of twice the earlier p99. On a host shared with other jobs the deadline is missed either way: 12.8 s and 8 slots at 5 s, and 11.0 s and 13 slots at 1 s.
There `evidence-storm` had its last proof 0, 0 and 1.8 s after the heal. Its third run, beside the whole test suite, failed the limits on served slots.

## Fewer replacements of the proofs' file

On a busy host the flood's first late step was delivery, with 1,200 threads blocked on the disk; that run missed 8 slots and had its last proof after 8.4 s.
A node replaces the file of proofs and its copy, with four syncs, up to four times a second. Alternating runs on an idle machine of 32 cores, none of which missed a slot:

| `minFindingsInterval` | Last proof, s | Wait p99 in the flood / before it, ms | Longest wait, ms |
| --- | --- | --- | --- |
| 250 ms | 6.0, 6.2, 6.4 | 102 / 74, **938 / 53**, 90 / 66 | 290, 979, 219 |
| 1 s | 7.1, 7.2, 7.1 | 65 / 55, **332 / 52**, 87 / 54 | 116, 491, 133 |

Each misses the limit of twice the earlier p99 in one run of three. The longer interval also takes a quarter of the proof deadline's margin, so 250 ms stays.

One run of `evidence-storm` at 75d0248, beside other jobs, had its last proof 1.9 s after the heal and met the scenario's own limits. It missed the default limit
of 95% served under honest coordinators, with 89%: after the heal, batches were late until 36.5 s.

## Quadratic traffic that remains

**Carry requests cannot go to a verifiable sample.** A coordinator chooses `q` anchors, so it can leave out any known sample of up to `n - q` members. A secret sample fails too:
the selected anchors and the prepare votes may share only one honest member, and only that carrier is certain to get a path. Every carrier therefore still replies, once for each peer and batch.

**Claims still go to every peer,** in one frame for each peer and 3 s. The other half of a conflict may be an expected vote that one node holds and never announces, so a claim must reach every node.
A constant number of partners would need relays that forward unsigned claims, with a quota for each origin. That was not built.
