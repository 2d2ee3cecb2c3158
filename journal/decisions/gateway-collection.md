# The time to collect runs

## Problem

At six sites with 1% loss and a power loss, many batches were void and entries stayed pending. A trace of each leader showed two causes.

1. The lab ran `seal_lag` 2, which `genesis` refuses at that distance. The window is 335 ms, and leaders had their signatures after 320 to 750 ms.
2. A leader collected for a fixed 200 ms. Most batches lacked the runs of one to four firms. Each miss made that firm overlap its next 16 runs, and batches were two to three times the size of their new entries.

## Decision

- The lab applies the check of `genesis`. That check and the leader share one `SealSchedule`.
- Collection grows with `max_round_trip_ms`, and within half of the remaining slack it waits for runs in transit and for members that were slow before.
- A run within an equal share is accepted on arrival, so a distant sender knows the answer before its next run.
- A refused run starts no overlap, and a run behind a gap does not count as congestion.

A run that is valid for two batches could be forwarded to the next leader. That changes the signed bytes and the fence, and was not built.

## Results

Each row is one run of `gateway-six-sites` on 3 cores of a busy host. The changes were not measured separately.

| Version | Void batches | p50; p99, s | Check |
| --- | --- | --- | --- |
| before, `seal_lag` 2, 10 members | 29 of 105 | 1.5; 24.1 | failed |
| before, `seal_lag` 3, 16 members | 6 of 103 | 1.9; 10.0 | passed |
| after, the same | 8 of 100 | 1.8; 10.0 | passed |

The valid seal window removes most void batches. The new rules show no gain in this scenario, and the cause of its p99 was not traced.
They do remove a cliff: with every run delayed by 250 ms, no entry became final before (`TestEntriesBecomeFinalIfEveryRunExceedsMinimumCollectionTime`).

## 300 gateways on one host

This goal is still missed. For 2,000 entries a second, the estimates for each gateway and batch are 260 kB of content, 260 run signatures (7 ms),
and 5 to 6 syncs. The host then needs 4 cores for signatures, 3,300 syncs a second, and 156 MB/s of a disk that writes 280. Overlapping runs multiply the bytes by up to three, which exceeds the disk.

One run before this change, on a busy host, had 61 void batches of 92, 43 missed slots and a p99 of 55 s. Between 1,300 and 2,200 threads were blocked on I/O, and nodes reported `vote_log_slow`.
In a profile of 30 gateways, page faults took 38% of the CPU, and `DecodeShards` 32% with its faults.

[Gateways under overload](gateway-overload.md) continues from here, and traces the p99 of both scenarios.
