# Lanes on sockets and disks

Lanes had been modelled, but never run. This entry covers what surrounds their state machine: transport, coding, files, and the measurements on real processes.

## The parts against their limits

Three cores of a shared AMD EPYC host with SHA-NI and AVX-512, single runs: `go test -bench . ./internal/gateway/{peer,chunkstore,broadcast}`.

| Part | Measured | Limit on the same host |
| --- | --- | --- |
| frames of 512 KiB, one TLS connection on loopback | 911 MB/s | 1,372, plain TLS writes into a reused buffer |
| frames of 16 KiB | 751 MB/s | 1,247 |
| frames of 100 bytes | 860,000 a second | 165,000 with a write for each |
| chunk store, chunks of 256 KiB and of 4 KiB | 669 and 598 MB/s | 380, synced appends to one growing file |
| decoding 40 KiB, 256 KiB and 2 MiB at 31 members | 0.06, 0.22 and 1.0 ms | |
| the same at 300 members, with Leopard | 1.0, 1.1 and 2.9 ms | |

Leopard has a fixed cost of 1 ms for each decoded chunk, whatever its size, and its encoding has none.
The store beats the plain file, presumably because it deletes its segments, so that the disk reuses their blocks.

## Lanes against runs

One build at commit db3bdb32, with and without `--lanes`, alternating, three runs each, on an otherwise idle host of 32 virtual cores, with tmpfs and `max_batch_mib` 20.
Nodes, gateways and the load share the cores. A latency runs from an entry's due instant to the last stream. Each range is that of the three runs.

| Case | Target | Runs | Lanes |
| --- | --- | --- | --- |
| 13 firms on 8 cores, 100,000 a second of 200 bytes | all, at a p99 of 2 s | 58,000–70,700 a second; 3–5 of 24 batches void | all; p99 1.48–1.64 s; none void |
| the same, 15,000 a second of 2 kB at one firm | all | 5,000–5,200 a second | 13,100, 15,200 and 15,500 a second; p99 3.9, 2.0 and 2.6 s |
| 31 firms at six emulated sites, 25,000 a second of 200 bytes | all, at a p99 of 2 s | 16,600–17,300 a second; p99 17.8 s | all; p50 1.64–1.74 s, **p99 2.43–2.69 s** |

The first two rows are `laketon devnet --members 13 --gateways --max-batch-mib 20` and `laketon-lab entries --duration 12s --warmup 4s`, under `taskset -c 0-7`. A devnet has no upload limit, so its chunks travel whole.
The third is `record-day.json` for 25 s without its phases and bursts, with `--pipelined-round --format-version 3`, `seal_lag` 4 and coded chunks. The host withheld 1 to 4% of the processor time from its runs with lanes.

Single runs of an earlier build, on the same kind of host:

| Case | Result |
| --- | --- |
| 13 firms, 100,000 a second, the first run on a new host | p99 5.6 s. The next run carried 130,000 at 2.4 s. Memory that the virtual machine had never touched is the likely cause, so the table's runs wrote 24 GB to tmpfs first. |
| 13 firms, 100,000 a second, coded (`max_upload_mbit = 1000`) | p99 3.0 s, one batch void. Coding sends 1.6 times the bytes, which only costs where the link is no limit. |
| 13 firms, 200,000 a second | 108,900 a second, 6 of 17 batches void |
| 31 firms on loopback, 25,000 and 100,000 a second | p99 1.28 and 2.49 s |
| 31 firms at six sites, 2,000 a second | p50 1.41 s, p99 2.06 s |
| 31 firms at six sites, 25,000 a second, format version 2 with `seal_lag` 3 | p50 2.00 s, p99 2.43 s. It has no early seals. |

`laketon verify` of commit 981e2424 accepted the proof of an entry from a devnet with lanes.

## On separate machines

Six sites with 0.1% loss, format version 3, `seal_lag` 4, the pipelined round, single runs of 25 s. Entries are the record day's, with a mean of 500 bytes, unless stated.
The machines' network is a tunnel in user space. At 20,000 packets a second each way it took 1.3 of a machine's 4 cores, and the median machine lost 6 to 12% to steal at 300 firms.

| Firms, machines | Load | Relay and sync interval, ms | Half of the streams, p50/p99 s | Last stream, p99 s | Gateway, cores |
| --- | --- | --- | --- | --- | --- |
| 60 on 60 × 8 cores | 25,600 | 25, 10 | 1.38/2.03 | 2.6 | 0.70 |
| 150 on 150 × 4 | 25,600 | 50, 10 | 1.51/2.75 | 3.2 | 0.70 |
| the same with CUBIC instead of BBR | 25,600 | 50, 10 | 1.51/2.43 | 2.7 | 0.70 |
| 300 on 60 × 8 | 25,600 | 25, 10 | the round stalls: 8 batches in 50 slots | | 0.51 |
| | 25,600 | 100, 30 | 21 batches in 50 slots | | 0.52 |
| 300 on 150 × 4 | 5,100 | 100, 10 | 2.9/6.7 | 9.2 | 0.54 |
| | 25,600 of 200 bytes | 100, 10 | 4.5/17.8 | backlog | 0.60 |
| | | 250, 10 | 3.9/16.0 | backlog | 0.60 |
| | | 250, 30 | 3.2/7.3 | backlog at 4 gateways | 0.59 |
| | 25,600 | 100, 10 | 8.1/24.6; 3,400 a second in the last stream | backlog | 0.66 |
| | | 250, 30 | 5.2/18.4; 7,100 a second | backlog | 0.65 |

At 300 firms on 150 machines no slot was missed, and at most 4 of 50 batches were void, but **the record day is not carried**. The machines were 70 to 90% busy, and the lab reported entries that were not final at its end.
No run had a repeated, reordered or differing entry. A gateway's peak memory was at most 565 MB.

A gateway's profile there has no single peak: reading frames 28% (decoding 9, chunk signatures 5), acknowledgements' signatures 15%, writing frames 13%, files 10%. System calls are 21%.
At 5,100 entries a second, relays were two thirds of the bulk frames, for 3% of the chunks.

## Each change by itself

| Change | Gain |
| --- | --- |
| The entries' root is hashed on all processors, and keeps no tree. | 24 to 7 ms for 50,000 entries on three cores, and no allocation for each entry |
| The cyclic scrub reads at most 2 MiB for each certificate. | It was 8% of a gateway's time at 100,000 a second, and read three times the stream. Beyond 1.4 MB a second only the pass before pruning covers every batch. |
| Hex is encoded four bytes at a time. | 790 to 1,550 MB/s. Entry lines were 12% of a gateway's time with one subscriber. |
| A connection's key is checked once a second instead of ten times. | 6.7 to 1.8% of a gateway's time at 300 firms |
| Relays are grouped for 250 instead of 100 ms at 300 firms, and syncs for 30 instead of 10. | the table above; single runs, so only their sum is clear |
| A small chunk and its request share a write. | one write of about eight for each peer and slot, by count; not measured alone |
| A lagging gateway pauses its peers' chunks. | Not measured alone. Coded chunks take 1.6 times the stream's rate, which would leave a link of 2.5 times that rate too little to catch up. |
| A late reader asks one peer for each batch. | On a simulated link of 2.5 times the stream's rate, 30 s of lag end after 22 to 26 s. The least is 20. |

## What the measurements refute in the design

- **A relay frame every 25 ms** is 12,000 frames a second each way at 300 firms, over three times the model's count of all frames. Packets, not bytes or signatures, were the first limit.
- **0.35 cores for a gateway** at 15,000 a second: it took 0.54 at 5,100, on machines whose packets are dear.
- **A p99 of 1.9 s at six sites** is about the floor, which an almost idle network reaches with 2.06 s. From the batch's time to the first stream alone takes 1.1 s at the median, and 1.5 s when the seal needs a further header.
- **Pacing to 90% of the link protects votes** only if `max_upload_mbit` is the gateway's true share, and the limit is bytes. Five gateways behind one tunnel stalled the round.
- **Coding every chunk above 32 KiB** costs 1.6 times the bytes and a second trip. A chunk now travels whole if its copies take at most 20 ms of the upload.
- **Cuts need shards** only above 12 KiB, which is about 90 active lanes. A smaller cut goes whole, and saves a trip and `n²` frames.
- The choice of congestion control was expected to matter, since loss limits CUBIC to 215 kB/s on the longest path. At 150 firms a connection carries less than that, and CUBIC was no worse. It was not compared at 31.

## Mistakes that tests found

- A pause of two periods let through one chunk of each peer for each pause, which was all of them. It now lasts until the gateway resumes it.
- A standby of a leaving firm answered 410 for a key in a chunk of the dead gateway, which then became final. Only an active gateway can know that a key is new.
- Routes followed the latest record. The winner of two concurrent `Open`s waited 4 s for its route, and a gateway with a full disk, which never learned that it was superseded, could take the route back every 4 s.

## Open

- 300 firms need fewer packets for each slot. All lanes close at the same instant, so their signatures and packets come in one burst. Candidates: one write for each peer and tick across both connections; cut shards to only `k + f` peers; one signature over several tips.
- At six sites the p99 under load is 0.4 to 0.6 s above that of an idle network. The cause is not traced. The cut's time ignores the header's lead and the leader's own site.
- One firm with 15,000 entries of 2 kB is at the limit of the 8 cores or of its lane's rate control. Which one was not measured.
- Nothing slows a gateway when its node's votes are late. Bulk sockets have no lower DSCP class. QUIC was not tried.
- The genesis check of the seal window is that of runs, and refuses format version 3 with `seal_lag` 3 at six sites.
- Each batch's outcome stores all lanes, 69 kB at 300 members, and each byte of an entry is written twice.
- A gateway refuses to start with lanes while `pending/` has entries, instead of carrying them over.
- A leaver cannot learn whether the last batches of its set delivered its chunks. After it has left, a gateway that was not active answers 503 to a new key without end.
- A restarted gateway waits 2 s for its own heartbeats to age, although its address shows that the earlier process has stopped.
