# Figures of the commits after 24168be

These were the latest runs of their kind at commit f4e6cd8e. [Performance](../../docs/performance.md) defines the terms, and has the commands and the figures of the final code.
"One host", "Evidence" and "Across regions" measure the early round. Unless stated, the other sections predate it and group collectors.

## One host

| 300 processes, three runs of 30 slots | Wait p50, ms | Wait p99, ms | Longest gap, ms | Served | CPU per member and slot, ms |
| --- | --- | --- | --- | --- | --- |
| healthy | 43, 34, 34 | **76, 49, 46** | 556, 532, 528 | 100% | **10.7, 9.3, 9.5** |
| the same at 24168be | 72, 71, 68 | 88, 87, 99 | 529, 530, 528 | 100% | 6.3, 6.0, 6.1 |
| `--dead 99` | 28, 25, 26 | 39, 36, 38 | 525, 522, 527 | 100% | **11.1, 10.2, 10.3** |
| the same at 24168be | 61, 59, 61 | 81, 85, 72 | 524, 525, 520 | 100% | 8.1, 8.0, 8.1 |

The commits alternated, with at most 1.3% of steal. On its first delivery, the median certified time was 14 to 20 ms old. These runs have no time requests or seals.

The round is the same as on separate machines at one site. With more members than cores, `devnet` only runs each node on one thread and paces its dials.
The goals on one host are **a p99 of 40 ms and 4 ms of CPU**. CometBFT takes 236 ms at 100 validators and 1,357 ms at 300 on the same kind of host ([journal/decisions/alternatives.md](../decisions/alternatives.md)).

## Evidence

Each row has three runs of `laketon-lab run scenarios/NAME.json --out DIR` on the host. 99 of the 300 members lie, and every honest node must have a proof against each within 10 s.

| Scenario | Last proof after the heal or conflict | Voting |
| --- | --- | --- |
| `evidence-storm` | 1.4, 0 and 1.5 s | at least 95% served from 10 s after the heal |
| `evidence-flood` | 9.6, **10.6** and 9.7 s, at clients that poll every 5 s | **5, 5** and 0 slots missed; **wait p99 2.2, 2.6 and 0.16 s** |

The flood's runs had 8%, 7% and 1% of steal. The storm's predate [the pacing of evidence work](../decisions/evidence-after-voting.md).

## Switching the protocol

`scripts/rehearse-switch` restarts 300 members of the previous release on the host, three times for each row. The target is 15 s.

| Members that stay on the old release | Longest gap between two certified times |
| --- | --- |
| none | 12.9, 11.8 and 14.8 s |
| 99 | 10.8, 10.0 and 9.6 s |

## Across regions

300 members run on 30 virtual machines of 4 vCPUs, which also run the clients. The machines differ in speed by up to a factor of two, and a user-space tunnel joins them.
Each ran `laketon-lab host scenarios/NAME.json --duration 90s` at commit be4ed232, or a few commits later for six sites; [the lab](../../docs/internals/lab.md#pace-and-scale) defines the scenarios.
A row is one run of 180 slots, which cannot show a share of 99.9%. Commit 24168be then ran 90 slots on the same machines. Times are in ms, and bold figures miss their targets.

| Scenario | Target p99 | Served | Wait p50 / p99 | 24168be: served; p50 / p99 |
| --- | --- | --- | --- | --- |
| `pace-healthy` | 70 | 100% | 46 / **92** | 100%; 156 / 236 |
| `pace-silent-both-losses` | 120 | 100% | 62 / 117 | 100%; 236 / 303 |
| `pace-liars-both-losses`; no liar coordinated | 200 | 100% | 66 / 129 | 100%; 247 / 328 |
| `peak-london-down` | 350 | **99.4%** | 245 / **458** | 3.6%; 2,285 / 3,785 |

No promise broke, and no certificate preceded its time. The time's age on delivery equalled the wait, and each site led its share of the batches, within chance.

| Scenario | Worst site; member, p99 | Longest gap | Time request p50 / p99 | Final seal p50 / p99 | Requests answered | Frames a slot, mean / max | CPU, mean / max |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `pace-healthy` | 106; 156 | 601 | 516 / 770 | 546 / 592 | 100% | 120 / 1,573 | 3% / 12% |
| the same at 24168be | 250; 406 | 670 | 475 / 737 | 1,156 / 1,236 | 100% | 271 / 4,596 | 4% / 27% |
| `pace-silent-both-losses` | 124; 178 | 634 | 541 / 786 | 562 / **1,059** | 100% | 126 / 1,320 | 3% / 13% |
| `pace-liars-both-losses` | 134; 206 | 673 | 557 / **819** | 566 / **651** | 100% | 165 / 445 | 5% / **87%** |
| `peak-london-down` | **589**; 820 | 1,040 | 950 / **1,475** | 1,233 / 1,437 | 74% | 208 / 2,674 | 7% / 53% |

- In the healthy run, a quorum sent its commit votes within 1 ms of each slot's start. The three fastest machines had at most 1% steal time and a p95 of 45 ms; the five slowest had 6 to 18%.
- Without London, the round outlasts its lead by about 120 ms, and one machine had 65% steal time. Of the requests, 23% went to London and 2.4% were refused for overload.
- Under attack, one member used a whole core. An endless loop on forged shares has since been fixed, but the run was not repeated.

[journal/measurements/early-round-on-machines.md](early-round-on-machines.md) has the traces.

### Simulated

`go test ./internal/lab/sim -v -run TestPace/CASE -slots 100` runs 300 members, each on its own machine and with few clients. In one run of each case, every slot was served,
every time request answered, and no certificate early. The [simulator](../../docs/internals/testing.md#what-it-models) is optimistic: on the machines above, the p99 was two to three times as long.

| Case | What happens | Target p99 | Wait p50 / p99 / longest | Longest gap | Time request p99 | Final seal p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `healthy` | three regions | 70 | 30 / 41 / 42 | 503 | 728 | 541 |
| `silent_both_losses` | 99 silent, both losses | 120 | 49 / 62 / 95 | 548 | 745 | 562 |
| `liars_short_epochs` | 99 liars, both losses; none coordinated | 200 | 48 / 66 / 125 | 566 | 750 | 1,050 |
| `coordinator_killed` | every 5 s | longest 300 | 39 / 50 / 52 | 523 | 742 | 550 |
| `coordinator_paused` | every 5 s | longest 300 | 39 / 210 / 221 | 692 | 1,035 | 710 |
| `region_cut_off` | for 10 s in every 20 | 250 | 39 / 41 / 46 | 512 | 734 | 541 |
| `silent_slow_network` | 99 silent, both losses, round trips three times the declared | 400 | 249 / 343 / 385 | 759 | 1,009 | 1,329 |
| `six_sites` | [six sites](../../docs/internals/lab.md#six-sites) | 250 | 58 / 140 / 160 | 504 | 996 | 640 |
| `london_down` | the same without London | 350 | 137 / 162 / 165 | 586 | 1,033 | 1,161 |
| `sites_silent` | six sites, 99 silent | 350 | 158 / 179 / 194 | 505 | 1,054 | 1,178 |

## Scale under attack

`TestPace` simulates group collectors in three regions. Each row is one run of 4 to 30 slots, all served; [the journal](../decisions/group-collectors.md) has the method. Frames are each role's mean in a slot.

| Members | Wait p99, ms | Frames: member | Collector | Coordinator |
| --- | --- | --- | --- | --- |
| 1,000 | 49 | 54 | 976 | 882 |
| 1,000 with 333 liars and an honest coordinator | 53 | 241 | 1,348 | **2,528** |
| 3,000 | 43 | 54 | 1,542 | **7,024** |

The busiest node's worst slot at 1,000 had **3,047** frames, or **5,457** under attack, against a target of 1,500.

The following real runs predate group collectors. On 60 machines of 4 vCPUs in three regions, each row has one run of `scale-thousand-healthy` and one of `scale-thousand-liars`, for 20 to 60 s. Under attack a third of the members use every behaviour,
and 0.2% of the packets between regions are lost. The tunnel saturates near 20,000 packets a second, a third of what 333 liars send. CPU is the share of one core.

| Members | Healthy: wait p50 / p99, ms | CPU, mean / busiest | Under attack: wait p50 / p99, ms | Served | Last proof | CPU, mean / busiest | Most memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 107 / 130 | 5% / 14% | 162 / 197 | 100% | 1.0 s | 8% / 27% | 43 MB |
| 300 | 139 / 162 | 3% / 22% | 192 / 250 | 100% | 2.4 s | 6% / 46% | 65 MB |
| 600 | 160 / 186 | 3% / 25% | 284 / 1,712 | 70% | 4.7 s | 8% / 30% | 93 MB |
| 1,000 | 200 / 254 | 3% / 36% | 4,566 / 11,990 | 4% | 12.5 s | 8% / 27% | 144 MB |
| 1,000 on 197 machines | | | 722 / 3,380 | 35% | 1.9 s | 9% / 40% | 138 MB |

A header convicts at most two members, so convicting 333 takes 84 s or more.
`go test ./internal/lab/flood -bench . -benchtime 20x` measures one node under a flood by 99 members: up to **0.25 cores**, and **0.59** at the coordinator, against a target of 0.2.

## Entries

Entries have 200 bytes, and firms are uneven. All nodes, gateways and clients share the host and its disk.

| Firms | Entries a second | POST to stream p50, s | p99, s (goal 2) | Missed slots |
| --- | --- | --- | --- | --- |
| 31, three runs of 30 s | 25,000 | 0.82 to 0.84 | 1.08 in each | 0 |
| 150, three runs of 15 s | 2,000 | 0.84, 0.77, 0.84 | 1.64, 1.03, 1.54 | 0 |
| 300, three runs of 15 s | 2,000 | **not drained after 10 s** | | **most** |

At 300 the host is saturated: the gateways take 18 to 22 cores and 300 MB each, a POST waits 0.4 to 0.7 s for its sync, and a stream had 11 to 19 batches in 60 slots.
Separate machines have not been measured.

## Time requests

| `time-requests-load`, 300 members and 10,000 subscribers on the host | Result |
| --- | --- |
| 20,000 requests a second | all answered; p99 655 ms; no slot missed; the wait p99 was 1.7 times the idle figure |
| 100,000 a second | all answered or refused, and no slot missed; refusals took 176 ms at p99 |
| the same twice on a host that other jobs filled | **29 and 54 of 150 slots missed; refusals took 12 and 13 s** |

[Member changes](../../docs/guides/member-changes.md) has its own figures.

## Observer and remote signer

The observer is pinned to four cores and follows three of four members. They and the load generator use the other cores. Each load lasts 5 s, in clear text over loopback, and subscribers use HTTP/1.1.
The signer's figures are from four members in one process. No other job used these cores.

| Case | Result | Target |
| --- | --- | --- |
| observer, 20,000 time requests a second on 64 HTTP/2 connections | all answered; p99 0.75 s; 2.9 cores; 627 MiB; a source gets 39 requests a second | all answered |
| observer, 10,000 subscribers: delay after the first source, three runs | p50 22 to 24 ms; p99 41, 43 and **52 ms**; 0.35 cores. The writes alone take 30 ms | p99 50 ms |
| observer, both loads together | all answered; events p50 46 ms, **p99 71 ms**; 3.2 cores; 1,100 MiB | both |
| a prepare and a commit vote with a signer 1 ms away, 70 batches | p50 3.7 and 3.3 ms, against 1.5 and 1.6 with local keys; p99 5.7 and 5.1 ms, against 3.0 and 3.4 | 3 ms more |
| a standby's takeover, the longest of 10 | 1.4 s after a stop; 2.0 s after a cut from the signer; 2.5 s after a cut from the peers | 3 s |

[journal/measurements/observer-load.md](observer-load.md) and [journal/decisions/remote-signer.md](../decisions/remote-signer.md) have the individual runs.

## Audits and commands

One thread of the busy host, 300 members. The portable arithmetic is that of a build without cgo.

| `go test ./internal/audit -run '^$' -bench 'Signatures\|OneCert' -cpu 1` | With cgo | `-tags portable_curve` |
| --- | --- | --- |
| batches a second, signers that repeat | 3,900 to 4,560 | 3,650 to 4,350 |
| batches a second, other signers in each | 2,950 to 3,090 | 2,140 to 2,340 |
| one certificate alone | 1.4 to 1.5 ms | 1.5 to 1.6 ms |

On all cores, loading the genesis takes 0.1 s, and so does `verify` of 1,024 receipts (`go test ./internal/cli -run '^$' -bench . -benchtime 1x`).
That load is most of a first command's 0.3 to 0.5 s of CPU; later commands [remember it](../../docs/guides/old-networks.md#the-cache-of-verified-handovers) and take 0.1 s. With `-cluster-size 300` on 20 cores,
`devnet` starts in 12 s, a restarted node is ready in 1.4 s, a seal is final in 1.0 s, and a change with 200 approvals is accepted in 0.2 s.

## Old networks

All 300 members run on 20 cores of the host and continue a generated history. The measured process is pinned to 4 of those. Other jobs kept the remaining 12 cores busy, and shared the disk.
The members' files are in a memory file system, except the data directory of a node that joins or refetches. Ranges are of three runs of each command; single figures are of one.

| Case | New network | 1,200 handovers, 2 million batches | 12,000 handovers, 20 million batches | Target |
| --- | --- | --- | --- | --- |
| first verification, with a node | 0.15 to 0.16 s, 30 MB | 1.1 to 1.4 s, 45 MB | 10.4 to 12.5 s, 104 MB | 15 s, 150 MB |
| `status`, `seal` and `verify` with the cache | 0.05 to 0.06 s, 27 MB | 0.06 to 0.12 s, 27 MB | **0.14 to 0.24 s**, 45 MB | within 100 ms and 30 MB of a new network |
| the same with a checkpoint file | 0.05 to 0.12 s, 28 MB | 0.05 to 0.06 s, 27 MB | 0.06 to 0.09 s, 27 MB | the same |
| `time` and `stamp` with either, which wait for a batch | 0.29 to 0.55 s, 28 MB | 0.32 to 0.50 s, 27 MB | 0.35 to 0.50 s, 43 MB | the same |
| TypeScript verifier: a checkpoint file and a receipt | 0.70 to 0.75 s | 0.58 to 0.79 s | 0.81 to 0.89 s | 2 s |
| status page in Chromium: loading it, then the same | 0.61 to 0.65 s | 0.64 to 0.69 s | 0.74 to 0.80 s | 2 s |
| peak resident memory in 90 s: median node, largest node | | 42 MB, 54 MB | 62 MB, 82 MB | 100 MB |
| restart until voting | | 1.0 to 1.4 s | 1.2 to 1.3 s | 2 s |
| empty data directory until voting, while 4 genesis addresses answer | | 9 s, 46 MB | 26 s, 91 MB | 60 s |
| refetch from one full archive, while both vote | | 30,990 batches a second, no missed slot | 30,469 batches a second, no missed slot | 20,000, no missed slot |
| the wait's p99 over 60 slots: without, with that refetch | | 77 ms, 76 ms | 86 ms, 88 ms | within 10% |

Memory is the largest of the runs. `seal` looks up a final seal. With the cache, `seal` and `verify` are given all handovers in a JSON file. The obsolete genesis addresses refuse connections at once.
The server's budget limits a refetch to 32,768 batches a second, and [the round trip](../../docs/guides/old-networks.md#refetching-an-archive) limits it between sites.

At 12,000 handovers the cache misses its target for time: `status` takes about 100 ms longer than in a new network, `seal` 120 ms and `verify` 170 ms. Each reads and authenticates
the whole cache, and the last two also hash their file of handovers. A checkpoint file avoids both.
The figures for `status`, `time` and `stamp` with the cache are of commit 4b3e426, and exclude the download of all handovers that these commands make.

`BenchmarkRefetch` in `internal/replica` measures the requester alone, on the directory that its flag `-old-network` names.

## Across regions at be4ed232

300 members run on 30 virtual machines of 4 vCPUs, which also run the clients. The machines differ in speed by up to a factor of two, and a user-space tunnel joins them.
Each ran `laketon-lab host scenarios/NAME.json --duration 90s` at commit be4ed232, or a few commits later for six sites; [the lab](../../docs/internals/lab.md#pace-and-scale) defines the scenarios.
A row is one run of 180 slots, which cannot show a share of 99.9%. Commit 24168be then ran 90 slots on the same machines. Times are in ms, and bold figures miss their targets.

| Scenario | Target p99 | Served | Wait p50 / p99 | 24168be: served; p50 / p99 |
| --- | --- | --- | --- | --- |
| `pace-healthy` | 70 | 100% | 46 / **92** | 100%; 156 / 236 |
| `pace-silent-both-losses` | 120 | 100% | 62 / 117 | 100%; 236 / 303 |
| `pace-liars-both-losses`; no liar coordinated | 200 | 100% | 66 / 129 | 100%; 247 / 328 |
| `peak-london-down` | 350 | **99.4%** | 245 / **458** | 3.6%; 2,285 / 3,785 |

No promise broke, and no certificate preceded its time. The time's age on delivery equalled the wait, and each site led its share of the batches, within chance.

| Scenario | Worst site; member, p99 | Longest gap | Time request p50 / p99 | Final seal p50 / p99 | Requests answered | Frames a slot, mean / max | CPU, mean / max |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `pace-healthy` | 106; 156 | 601 | 516 / 770 | 546 / 592 | 100% | 120 / 1,573 | 3% / 12% |
| the same at 24168be | 250; 406 | 670 | 475 / 737 | 1,156 / 1,236 | 100% | 271 / 4,596 | 4% / 27% |
| `pace-silent-both-losses` | 124; 178 | 634 | 541 / 786 | 562 / **1,059** | 100% | 126 / 1,320 | 3% / 13% |
| `pace-liars-both-losses` | 134; 206 | 673 | 557 / **819** | 566 / **651** | 100% | 165 / 445 | 5% / **87%** |
| `peak-london-down` | **589**; 820 | 1,040 | 950 / **1,475** | 1,233 / 1,437 | 74% | 208 / 2,674 | 7% / 53% |

- In the healthy run, a quorum sent its commit votes within 1 ms of each slot's start. The three fastest machines had at most 1% steal time and a p95 of 45 ms; the five slowest had 6 to 18%.
- Without London, the round outlasts its lead by about 120 ms, and one machine had 65% steal time. Of the requests, 23% went to London and 2.4% were refused for overload.
- Under attack, one member used a whole core. An endless loop on forged shares has since been fixed, but the run was not repeated.

[journal/measurements/early-round-on-machines.md](early-round-on-machines.md) has the traces.
