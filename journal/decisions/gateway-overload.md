# Gateways under overload

## Problem

Two collapses had one shape: late batches were void, and void batches made the next ones larger and dearer.

- 300 nodes and 300 gateways on one host, at 2,000 entries a second: 43 missed slots and an entry p99 of 55 s.
- 300 on 60 machines in three regions, at 15,000: no missed slot, but 55 of 62 batches void and 4,000 entries a second final. Each gateway moved two to three times the offered load.

[The protocol](../../docs/internals/gateway-protocol.md#overload) has the resulting rules. Unless stated, each figure below is one run, so only large differences mean anything.

## Priority

A gateway now lowers its own priority. `SCHED_IDLE` protects a node best, but any busy process starves it, so the default is a nice value of +10,
and `devnet` selects `idle` above 4 gateways for each core. With three busy loops on its three cores, `gateway-faults` still keeps every promise at the default.

Priority alone did not help: on a quiet 32-core host, a stream had 18 batches in 80 slots (daf51d40). The wrong guess was that the processor is the limit.

## Amplifiers

These were removed together, and not measured separately: fetching a void batch; the fallback from a slow relay to 68 shard requests; shard requests by lagging readers; a run in every batch from a lagging sender.

## Congestion control

A member leads once in 150 s, so its own measurements are too old. All gateways see each batch's size, their shard's delay and the outcome.

| Rule | Result |
| --- | --- |
| Additive increase, and a decrease at each void batch | Not built. A third of the leaders can void batches at will, so any such rule either collapses or settles above a third void. |
| Decrease after two consecutive void batches, from open batches only | No gain. The latest shards, which matter most, arrive after their batch has closed. |
| The same with late shards | Void and sealed batches alternated, because the run after a void one is behind a gap and small. |
| Two void batches of three; a floor from the last 6 batches | Faulty leaders built a backlog of 27 periods in the model, where the test allows 20. |
| **The floor is a decaying maximum; growth follows the shard's headroom** | Chosen. |

`TestMostBatchesAreSealedIfLoadExceedsUplinks` offers 600 kB a period to links that carry 320 to 400. Three runs without the limit had 32 to 34 void batches of 40 and delivered 15 to 24 kB a period.
Four runs with it had 6 void and delivered 194 to 215 kB.

In the lab, 16 members in three regions had 40 Mbit/s each, shared with their nodes, and were offered 90,000 entries in 30 s. The host was busy.

| Version | Final entries | Void batches | Missed slots |
| --- | --- | --- | --- |
| before | 10,077 | 36 of 51 | 22 |
| the amplifiers removed, and the limit | 38,552 | 26 of 71 | 1 |
| also runs that grow by 20% under a limit, two runs | 25,907; 26,008 | 35 of 73; 33 of 70 | 0; 2 |
| **also slower growth, and no wait for slow runs without slack** | 51,160 | 14 of 71 | 1 |
| also the shards that a seal needs first (496527d9, reverted) | 43,878 | 20 of 73 | 0 |

The third row is worse than the second. Its rule stays because without it all members' backlogs together exceed a leader's downlink, but no run shows that it gains anything.

On 60 machines (f1235ca4), 15,000 offered gave about 8,500 final and 18 void batches, with a p99 of 27 s. At 7,500 all were carried, with a p50 of 1.4 s and a p99 of 6.3 s.
With 99 censors, 4,500 of 15,000 were final. No slot was missed, but the nodes' p99 wait rose from 97 ms to between 152 and 211. A leader there uploads about 25 MB/s, and 15,000 a second needs 40.

## Floods of large runs

Four maximal runs used up a leader's budget for runs above `1/n`, which is 28 kB at 300. The busiest of 300 firms needs 38 kB at only 2,000 entries a second, so its backlog grew without end.
The budget now applies below each power of two. In return, 99 liars can make a leader read about five batches' worth instead of two.

## TCP's initial window

On the machines, the busiest firms missed the collection most often. A firm's connection to a new leader has carried only small requests, so a run of 143 kB takes four round trips.
With `initcwnd 256` in the lab (24 members, three regions, 4,000 a second), the best dispersals took about 100 ms instead of 200 to 480. But both such runs had 11 void batches, against 2 and 3 without it.
Whether the bursts or the busy host caused those was not found, so nothing changed. Warming each connection with padding is untested.

## Buffers

The erasure code's pools lost their buffers to other processors and to the collector. `BenchmarkDecodeShards`, three alternating runs on 3 cores with `GOGC=35`:

| Content | Before: ms; MB allocated | After |
| --- | --- | --- |
| 260 kB | 2.61, 2.47, 2.47; 0.7 to 0.8 | 2.52, 2.28, 2.47; 0.43 |
| 1.8 MB | 14.0, 15.9, 13.2; 5.5 to 8.8 | 12.0, 10.3, 11.1; 2.1 |

## 300 gateways on one host

These are single runs of 15 s at 2,000 entries a second, on a quiet 32-core host. The last two experiments were not merged.

| Version | Entry p99 | Missed slots | Mean sync of a POST |
| --- | --- | --- | --- |
| f1235ca4 | 29.9 s | 9 | 174 ms |
| the same on tmpfs | **1.6 s** | **0** | 0 |
| batches and keys synced later, at random; 100 ms between a queue's syncs | 22.5 s | 0 | 216 ms |
| that with the best-effort disk class instead of idle | not drained | about 14 | 351 ms |

So the processor suffices, with 13 of 32 cores idle, and the syncs are the limit. Nodes make 4 in each slot and gateways about 5.5, or 5,700 a second in all.
Two guesses were wrong. Bursts of batch writes are not the cause: 300 concurrent appends of 270 kB took 74 ms at p99. Nor is the device's request rate: it completed 28,000 small synced appends a second.

Kernel stacks under load show the wait. Of 194 sampled threads in a sync of a node or gateway, 161 were in `wbt_wait`, 62 of them nodes'.
Linux's writeback throttling admits only a few buffered writes at a time, before the I/O scheduler and whatever their priority. The other 33 waited for an inode's block.
Turning it off (`wbt_lat_usec` 0) is a setting of the host, and was not tried. Direct I/O is exempt, but would rewrite the last block of acknowledged entries, and was not built.

The stacks are from one run of the final gateway code on a host with other work. It had 72 batches in 80 slots, and had not drained 20 s after the load. Three runs of the final code were not made.

At 31 firms and 25,000 a second, three runs of 30 s at 6f51969d each had a p50 of 0.80 s, a p99 of 1.08 s, no void batch and no missed slot. The gateways took 5.5 to 6.2 cores.

## The tails of the fault scenarios

Both are the outages themselves. By the time of acknowledgement:

- `gateway-six-sites`, p99 10.7 s: entries from the last 2 s before the power loss wait 7 s for the network, and about 3 s for the fence and the first batch. Before that no entry took over 3.1 s, and 6 s after the restart none did.
- `gateway-faults` at 12 members, p99 7.5 s: 7% of the entries are posted during a partition of 6 s without a quorum, and others during a partition of 10 s or before a power loss. Elsewhere the median is 0.8 s.

## Real processes

On a devnet of four, a joiner's gateway that had been started before its admission was ready 2 s after the handover. It replayed the stream from batch 1, and its entry's proof verified.
A second gateway of one firm was started while a client posted each key to both. The first was superseded with 13 entries pending. All 120 keys were final once and in order, and four gateways served identical streams.
