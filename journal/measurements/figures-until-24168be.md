# Runs of 300 and 1,000 members, up to commit 24168be

The *wait* is the time from a slot's start until a client of an honest member holds that slot's verified certificate. A slot
without one waits until the next. *Served* is the share of (slot, honest member) pairs whose wait is under one period.
Every run has real sockets, TLS and fsync, and checks every answer. Parameters are the defaults unless stated. A missed target is in bold.
Except under [One host](#one-host) and where a commit is named, the figures are of commit 4b3e426 or earlier, which synced neither a batch before its delivery nor each proposal and proof.

The *host* is a virtual machine with 32 vCPUs (AMD EPYC) and one disk. It shares its hardware with other tenants, and *steal* is the share of the CPU that they took.
300 processes fill the host during a round, so 2% of steal can double the p99.

## Across regions

300 members run on 60 virtual machines of 4 vCPUs, 20 in each of three regions, with real round trips of 40, 60 and 80 ms and uneven client load. The machines differ in speed by up to a factor of two,
and a user-space tunnel joins them, which adds about 20 ms to a round. Each ran `laketon-lab host scenarios/NAME.json`; [the lab](../../docs/internals/lab.md#pace-and-scale) defines the scenarios.
*Time error* is how far the certified time is from the honest median clock when a client first gets it. Each row is one run of commit 992dd19, before the [budgets by role](../../docs/reference/reference.md#budgets).
With those, 120 slots of `pace-silent-both-losses` on 30 machines served 100%, at 204 / 278 ms.

| Scenario | Target | Slots with a batch | Served | Wait p50 / p99, ms | Worst member's p99 | Longest wait / gap | Time error p50 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `pace-silent-loss` | 99.9% served; p99 250 ms | 1,000 of 1,000 | 100% | 203 / **253** | 270 | 333 / 609 | 180 |
| | | 1,000 of 1,000 | 100% | 185 / 215 | 224 | 264 / 570 | 170 |
| | | 1,000 of 1,000 | 100% | 193 / 226 | 252 | 456 / 772 | 170 |
| `pace-silent-both-losses` | 99.9% served; p99 280 ms | 1,000 of 1,000 | 100% | 196 / 256 | 263 | 336 / 656 | 182 |
| | | 1,000 of 1,000 | 100% | 195 / 279 | 306 | 472 / 777 | 181 |
| | | 1,000 of 1,000 | 100% | 206 / **306** | 319 | 360 / 641 | 187 |
| `pace-healthy` | p99 165 ms | 120 of 120 | 100% | 144 / **174** | 298 | 313 / 640 | 132 |
| `pace-silent-clocks` | 99.5% served | 120 of 120 | 100% | 246 / 298 | 327 | 332 / 605 | 103 |
| `pace-liars-both-losses` | 99.9% served; p99 380 ms | 239 of 240 | **99.167%** | 197 / **441** | 486 | 978 / 1,058 | 178 |
| `pace-coordinator-killed` | all served; longest wait 430 ms | 80 of 80 | 100% | 164 / 413 | 457 | **457** / 824 | 150 |
| `pace-coordinator-paused` | all served; longest wait 430 ms | 80 of 80 | **99.975%** | 162 / 464 | 548 | **548** / 883 | 147 |
| `pace-worldwide` | a batch in 99.9% of slots; p99 510 ms | 120 of 120 | 36.567% | 521 / **644** | 657 | 680 / 586 | 278 |
| `pace-udp-blocked` | 99.9% served | 80 of 80 | 100% | 168 / 220 | 334 | 334 / 609 | 155 |
| `rolling-upgrade` | a batch in every slot, from 0fbfac0 | 400 of 400 | 100% | 228 / 280 | 307 | 337 / 610 | 204 |

The liars' run has epochs of 16 batches. It served 100% under honest coordinators, and each of three lying ones cost at most 1 s. A run of 120 slots on 30 machines met three lying coordinators in a row, and served **96.9%** with a gap of 1.8 s.
With default epochs the simulator served 99.957% under 99 covert liars and both losses, with a longest gap of 1.8 s
(`TestPace/covert_both -slots 1040 -seed 9000 -runs 80`). `liars-convicted` proved all 99 everywhere within 2.6 s, and served 100%.
`hosts-combined`, with real partitions and power loss, broke no promise.
In `slow-network`, with round trips of up to 2 s, batches went on with gaps of up to 32 s until the parameter change passed.

Propagation alone takes 80 to 100 ms in a healthy round, and 140 to 160 ms when every remaining member is needed, depending on the coordinator's region.
Signatures and syncs add 17 ms ([journal/decisions/wide-area-round.md](../decisions/wide-area-round.md)).

## One host

```sh
go run ./cmd/laketon-lab bench --members 300 --duration 15s --laketon BINARY
go run ./cmd/laketon-lab bench-table scenarios/pace-dead-loss.json --duration 20s --laketon BINARY --out DIR
```

| 300 processes, three alternating runs | Wait p50 | Wait p99 | Served | CPU per member per slot |
| --- | --- | --- | --- | --- |
| healthy | 69, 64, 65 ms | **86, 90, 87 ms** | 100% | **6.0, 5.8, 5.7 ms** |
| healthy, commit 4b3e426 | 63, 63, 60 ms | 76, 82, 93 ms | 100% | 5.4, 5.4, 5.4 ms |
| `--dead 99` | 59, 58, 58 ms | **79, 90, 80 ms** | 100% | **8.0, 7.9, 7.8 ms** |
| `--dead 99`, commit 4b3e426 | 59, 56, 54 ms | 81, 85, 63 ms | 100% | 7.6, 7.5, 7.3 ms |
| three emulated regions, 99 dead, 1% loss, commit 4b3e426 | 195, 202, 201 ms | 228, 238, 233 ms | 100% | 16, 17, 18 ms |
| the same, commit 0fbfac0 | 1.9, 3.5, 2.1 s | 5.7, 8.3, 4.1 s | 0% | 11, 8, 11 ms |

In the first four rows, which compare commit 1f3725f, steal was at most 0.6%. In another series, a run with 8% of steal and `--dead 99` served **89%**.
With more members than cores, `devnet` runs each node on one thread. A healthy slot takes **1.2 MB** of loopback traffic, including event streams without seal events. The longest gap is about 530 ms, and the time error 53 ms.
The goals on one host are **a p99 of 50 ms, 4 ms of CPU** and 1 MB a slot. The floor is about 40 ms: 500 pairing checks on shared cores, and 800 synced writes on one disk
([journal/measurements/round-latency.md](round-latency.md)). CometBFT takes 236 ms at 100 validators and 1,357 ms at 300 on the same kind of host ([journal/decisions/alternatives.md](../decisions/alternatives.md)).
A 100 ms period and 1,000 members are at the limit of one host ([journal/measurements/scale.md](scale.md)).

## Scale under attack

These runs used 60 virtual machines of 4 vCPUs, 20 in each of three regions, with round trips of 40, 60 and 80 ms. Each machine ran `laketon-lab host scenarios/NAME.json`, with `--duration` and `--members` as stated.
The machines differ in speed by up to a factor of two. A user-space tunnel joins them, which takes over a core under attack and saturates near 20,000 packets a second. Each figure is from one run.

| Scenario | Target | Result |
| --- | --- | --- |
| `scale-thousand-healthy`, 30 s | p99 250 ms | 100% served; p50 179 ms, p99 243 ms |
| `scale-thousand-liars`, 40 s without loss, 17 members a machine | 99% served; gap 2 s; proofs 10 s | **7% served; gap 14.8 s; proofs 13.3 s** |
| the same with loss for 60 s on 197 machines, 5 members on each | | **35% served; gap 3.8 s**; proofs 1.9 s |
| `evidence-no-quorum` with 600 and 1,000 members | proofs 10 s | 5.0 and 8.9 s; with 600 on one host, **11.0 and 12.9 s** |
| `scale-evidence-storm`, 300 members, 90 s | proofs 3 s; 99.9% served; p99 within 1.25 times the quiet figure | 2.1 s; 100% served; 1.11 times |
| `scale-request-overload`, 300 members, 30 s, 10 of the machines as clients | no slot missed; refusal p99 100 ms | no slot missed; **refusal p99 2.5 s; another run left 13% of the requests unanswered**, both before [the present request path](#time-requests-stamps-and-seals) |
| the busiest honest node in the storm; among 1,000 with liars | 0.2 cores, 150 MB | **0.27 cores**, 88 MB; **0.25 to 0.40 cores, 136 to 170 MB** |

At 1,000 members, proofs met the promised 10 s in the one run with five members on a machine, and **not with 17**. The liars send 67,000 frames a second, at times all to the coordinator, which is three times what its tunnel carries.
A header convicts at most two members, so convicting 333 takes 84 s or more. In two runs with liars the test machines' clocks were stepped by over 250 ms, and further checks failed; one of them lacked proofs after 62 s.
[journal/measurements/scale-under-attack.md](scale-under-attack.md) has every run with its commit.

![Wait and CPU against the member count, healthy and under attack](scaling.svg)

| Members | Healthy: wait p50 / p99, ms | CPU, mean / busiest | Under attack: wait p50 / p99, ms | Served | Last proof | CPU, mean / busiest | Most memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 107 / 130 | 5% / 14% | 162 / 197 | 100% | 1.0 s | 8% / 27% | 43 MB |
| 300 | 139 / 162 | 3% / 22% | 192 / 250 | 100% | 2.4 s | 6% / 46% | 65 MB |
| 600 | 160 / 186 | 3% / 25% | 284 / 1,712 | 70% | 4.7 s | 8% / 30% | 93 MB |
| 1,000 | 200 / 254 | 3% / 36% | 4,566 / 11,990 | 4% | 12.5 s | 8% / 27% | 144 MB |
| 1,000 on 197 machines | | | 722 / 3,380 | 35% | 1.9 s | 9% / 40% | 138 MB |

The rows are a separate series of `scale-thousand-healthy` and `scale-thousand-liars` at each size, for 20 to 60 s. Under attack a third of the members use every behaviour, and 0.2% of the packets between regions are lost.
Liars coordinated only one round each at 100 and 300. CPU is the share of one core over the run, so the busiest node's depends on how long one member coordinates.

Those runs predate the [budgets by role](../../docs/reference/reference.md#budgets), which in the simulator cut an ordinary node's frames from and to 333 liars by 14% and 42%.
These figures are from `go test ./internal/lab/flood -bench . -benchtime 20x` on the busy host, where 99 members flood one of 201 nodes. The target is 0.2 cores and 150 MB.
[journal/decisions/budgets-by-role.md](../decisions/budgets-by-role.md) has the frame counts, and the traffic that no receiver can stop.

| Flood | Cores | Memory |
| --- | --- | --- |
| a collector's budgets, at another node | **0.24** and 0.19; 0.12 once the flooders are expelled | 46 MB |
| all that such a node admits, on every lane | **0.25 and 0.24** | 46 MB |
| a collector's budgets, at the coordinator, for 8 s | **0.53 and 0.59**, against 0.13 without a flood | 50 MB |

## Faults

Here and below: 300 processes on one host, with `laketon-lab run scenarios/NAME.json --out DIR`. Each row of the next two tables is one run unless stated,
beside other jobs. † marks a run beside a second cluster of 300, ‡ one with its disks in memory, and § one on 20 machines at one site instead. None gave a wrong answer.

| Scenario | Result |
| --- | --- |
| `lying-members`, epochs of 4 batches | no slot missed; 99.4% served; wait p99 461 ms |
| `coordinator-failure`, three runs of 0668b91 on an idle host | no slot missed in five kills and three pauses; longest wait 602 to 625 ms |
| `leader-failure` †, `disk-faults` † | 100% served, which [leaves out](../../docs/internals/lab.md#limits) members with blocked, failing or full disks |
| `member-lifecycle` † | within its limits; 23 of 478 slots missed; 92.3% served |
| `time-drift` † | time kept its bound; rounds were leaderless while no quorum of clocks agreed, and resumed unaided |
| `split-partition`, 20 s; three runs of 31675d9 with under 1% of steal | no slot missed; every member current 1.4 to 2.0 s after the heal, against 3 s. Commit 4b3e426: 1.0 to 2.3 s |
| `rolling-restart` §, `second-process` § | no slot missed; 100% served |
| `crash-loops`, three runs of 0668b91 on an idle host | no slot missed while members crashed, and 3 to 6 after the two power losses of all; wait p50 117 to 144 ms. Commit 4b3e426: 2 to 3 slots, and 85 to 97 ms |
| `long-partition` ‡, 5 minutes | no slot missed; every event stream current 2.4 s after the heal, against 3 s; **3.9 s** in an earlier run § |
| `three-regions`, round trips up to 140 ms; three runs of 31675d9 with under 1% of steal | 100% served; wait p50 238 to 252 ms, p99 307 to 347 ms. Commit 4b3e426: 223 to 228 ms, and 275 to 299 ms |
| `slow-members`, three runs of b590cc1 on an idle host | no slot missed; the other members 98.8%, 95.1% and 99.8% served, and all members 97.2%, **92.2%** and 98.8% |
| `key-on-both-sides` | 2 of 100 slots missed; every member current 1.6 s after the heal |
| `standby-on-both-sides`, 4b3e426 or earlier on an idle host | no conflicting statement; a gap of 6.4 s at the partition; every member current 4.2 s after the heal, and 100% served from 8 s after it; **89% and 36%** beside other jobs. The lease now [passes by reach](../../docs/guides/signer.md#the-lease), which takes longer: 12.7 s at best with 99 members |
| `signer-outage` | one slot missed; 98.75% served, also at the members whose signers failed. Since a batch is synced before its delivery, those [**miss 95%**](../../docs/known-issues.md) |

`three-regions` and `slow-members` pass every packet through [the lab's router](../../docs/internals/lab.md#delay-and-loss), and take up to 24 cores. In the slow runs on the shared disk,
votes waited about 0.5 s for I/O ([journal/measurements/one-host-faults.md](one-host-faults.md)).

These runs are of commits e4a021e to 1f3725f, one each, most of them beside a few small clusters. None gave two leaders or a wrong time, lost a batch or accused an honest member.
`split-partition` and `three-regions` pass without steal, as above. For the others, whether steal or the code causes the miss is not established.

| Scenario | Steal | Result |
| --- | --- | --- |
| `liars-convicted`, `evidence-long-partition`, `key-on-both-sides` | 3%, 9%, 10% | passed |
| `member-lifecycle` | 31% | **a batch in 24% of the slots; proofs after 23 s** |
| `long-partition`, `hosts-long-partition`, `split-partition` | 24%, 20%, 18% | **current 11.1, 7.2 and 3.3 s after the heal**, against 3 s; **130, 37 and 3 slots missed** |
| `hosts-power-loss` | 12% | no vote or batch lost; **87 slots missed; one member gave no reason for a stall of 4 s** |
| `rolling-upgrade` from 4b3e426 | 19% | **105 of 660 slots missed** |
| `standby-on-both-sides` | 18% | a gap of 16.6 s; **11% served after the heal** |
| `slow-network` | 11% | **a gap of 49 s**, against 45 |
| `three-regions` | 9% | **67% served** |
| `selective-delivery-splits-rounds` | 9% | **a wait of 3.1 s**, against 2 |
| 99 liars, real partitions and power loss on 30 virtual hosts, with a separate model-written checker | not measured | all 99 proved and convicted; **a batch in 138 of 275 slots under attack; 235 of 56,215 time and stamp requests unanswered at 2.6 s; a partitioned node twice gave a latest batch over 4 s after its successor** |

## Evidence

99 of the 300 lie. The promise is a proof against each equivocator at every honest node within 10 s of the heal.

| Scenario | Last proof after the heal or conflict | Voting |
| --- | --- | --- |
| `evidence-storm` ‡ | none was outstanding | 100% served from 10 s after the heal |
| `evidence-once` | 3.1 s | 100% served |
| `evidence-long-partition` † | 4.1 s | 10 of 640 slots missed; 96.9% served |
| `evidence-no-quorum` † | 3.5 s | |
| `liars-convicted` ‡ | 2.6 s | all 99 convicted; 100% served |
| `fork`, 150 liars | 0.6 s | all 150 honest nodes halted |
| `evidence-flood`, three runs with the proof writes of c753148 on an idle host | 8.0, 9.6 and 8.1 s at clients that poll every 5 s | no slot missed; wait p99 1.7, **3.0** and **2.1** times the quiet figure, against 2; **4.1** at commit 7092545 with 7% of steal |

The flood's 99 proofs cost the honest nodes about 100 core-seconds together, so one host needs most of its cores for them.
On a host that other jobs filled, the flood, the storm and `liars-convicted` **missed their limits** ([journal/decisions/evidence-delivery.md](../decisions/evidence-delivery.md)).

## Time requests, stamps and seals

| Scenario | Result |
| --- | --- |
| `time-requests-load` on an idle host, 20,000 requests a second and 10,000 subscribers | all answered; p99 655 ms, against 750. No slot missed. The wait p99 was 1.7 times the idle figure, against 2 |
| the same run at 100,000 a second | all answered and no slot missed; refusals took 176 ms at p99, against 250 |
| the same twice on a host that other jobs filled | **29 and 54 of 150 slots missed; refusals took 12 and 13 s** |
| one of four members on two cores at 16,000 a second, the busiest one's share of 100,000; three runs of 5 s | all answered and no slot missed; refusals 16 to 26 ms at p99, against 100 |
| the same on one core, two runs; on four cores at 48,000 a second | all answered and no slot missed; **152 and 213 ms; 1.1 s** |
| `time-requests` | every answer within the bound or refused with a reason |
| `time-requests-censored` | no request kept out, no timely seal voided, and no slot missed |
| `seals` ‡ | all honest members agreed on every batch's digest or void; no slot missed; 99.3% served. On the shared disk 98.1% in a run of 60 s, and **31%** in one in which it stalled. Since a batch is synced before its delivery, [**77 to 94%**](../../docs/known-issues.md) in three runs of 40 s |

[Member changes](../../docs/guides/member-changes.md) has its own figures.
