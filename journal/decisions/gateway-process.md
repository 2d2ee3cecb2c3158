# The gateway process

## Problem

A firm's entry had no way to the leader, and a lying leader could seal content that nobody else had. The [gateway protocol](../../docs/internals/gateway-protocol.md) solves both.
This file records the choices made while building it. The goals on one 32-core host were 25,000 entries a second at 31 firms and 2,000 at 300, each with a p99 of 2 s.

## Storage

| Option | Syncs for each batch | Other cost |
| --- | --- | --- |
| a file for each batch, with bbolt for the index and the keys | 4 | a dirty 4 KiB page for each random key: about 25 MB/s at 6,000 keys a second (estimated) |
| **one segment log, used four times** | 1, and 1 more with own entries | about 300 MB of memory for 2^22 keys (estimated); an index built at a segment's first read |

The keys are synced before their batch, so the queue is never behind the stream and recovery needs no replay between the two.
A valid batch is stored as its content, not as `k` shards with paths: encoding it again checks the same root, and the paths would take about 3 GB a day at 300 members even without entries.

## Changes to the planned rules

- **Pipelining.** "Start after the previous run if it began at or below the cursor" works only with one undecided run. The sender instead predicts the cursor over all accepted runs, which also covers `seal_lag` 8.
- **`--discard-pending`** is needed only if the firm's own cursor moved in the pruned gap. Otherwise the pending entries are provably undelivered, and stay.
- **The record is in the TLS certificate,** so a gateway with an empty disk needs no earlier contact.
- **A restoring gateway chooses its starting batch itself.** A peer that chose it could shorten the deduplication window.
- **Posted JSON is parsed with `go-json-experiment/json`.** A test showed that `encoding/json` accepted a repeated `entries` name, and so would drop entries silently.

## Speed

The first version met the goal at 31 firms: 25,000 entries a second with p50 1.31 s and p99 1.57 s in one run of 15 s, on 5.5 cores for all gateways.
SHA-256 took 22% of that and system calls 20%. Early seals then gave a p99 of 1.08 s, with no change in the gateway.

At 300 firms and 2,000 entries a second it collapsed, and took the nodes with it. Each row is one run of 20 s on a host with other work, so only the large differences mean anything.
The changes within a row were not measured separately.

| Version | Result | Cause found |
| --- | --- | --- |
| HTTP/1.1, fixed hedge delay | 11 batches in 70 slots | A late answer caused hedging, and each concurrent request another handshake: 30% of the CPU. Without hedging the readers still make 41,000 requests a second. |
| HTTP/2; hedge delay from recent latency; relays, for about 3,200 requests a second | 17 batches in 70 slots | 399 MB for each gateway filled the host's memory. The code for over 256 shards builds 74 MB of tables, at its first use inside a batch, and the collector doubled that. |
| tables built at the start; GOGC 35 with them; pooled encoding buffers; bootstrap only below a quorum of peers | every entry delivered; p50 1.6 s, p99 11.5 s; 17 missed slots; 238 MB | gateways 12 cores and nodes 6, in bursts at the same instants |

The wrong guess was that HTTP/1.1 is better because a request costs less. That holds only until answers are late.
Relays apply only up to 1 MiB of content. Above that the bytes dominate, and a withholding relay would cost its group one period.
The largest remaining cost is 25% for the 300 run signatures of each batch, which every gateway must verify.

The goal at 300 is still missed. On an otherwise idle host, three runs of the last version had 11 to 19 batches in 60 slots, with under 4% of the CPU idle, while 150 firms met the goal.
A lower priority for the gateways changed nothing. One amplifier is likely but untested: once relays take over a period, every reader requests shards again.

[performance.md](../../docs/performance.md#entries) has the present figures.

## Testing

Whole networks run under `testing/synctest`, with real TLS, files and keys, a fake chain and pipes for sockets. They use the real period, and take under a second each.

## Run sizes after an outage

A lab run of 10 members at six sites, with 1% loss, 300 entries a second and a power loss 25 s before its end, left acknowledged entries pending.
It led to two defects, each with a test in `internal/gateway/backlog_test.go` that fails without its fix:

1. A void batch never shrank a run, so a backlog too large for the links voided every later batch.
2. Each late run halved the size limit, so a firm that is distant from most leaders fell to one entry in each run.

| Version, one run each on a busy host | Final entries of the worst firm, of 1,034 | Void batches |
| --- | --- | --- |
| neither fix | 249 | 81 of 211 |
| the first | 263 | 95 of 208 |
| both | 866 | 102 of 213 |

The guess that the first defect explained the run was wrong. With both fixes, two firms still have pending entries at its end.
Whether the additional void batches are noise or a cost of the larger runs was not measured.
