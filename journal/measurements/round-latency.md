# Round latency with 300 processes on one host

## Problem

The first cluster that ran had a median wait of 107 ms and used 10.6 ms of CPU per member per slot. The goals are a p99 of
50 ms and 4 ms. The machine is the one in [baseline.md](baseline.md).

## Steps

Each row is one `laketon-lab bench --members 300` of 6 to 15 s, with other low-priority jobs on the machine. Repeats of one
build differed by up to 8 ms in p50, so smaller differences show nothing. A row differs from the one that it names by one change.

| # | Change | From | p50 | p99 | CPU, ms | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | `1cf0d6d`, two threads per node | | 107 | 132 | 10.6 | |
| 1 | One thread per node | 0 | 110 | 138 | 8.9 | no gain in the wait by itself |
| 2 | Timer slack of 1 ms | 1 | 84 | 112 | 6.4 | kept |
| 3 | Ask exactly a quorum to vote (with a timerfd for the slot's start) | 0 | 94 | 122 | 7.3 | kept |
| 4 | One thread, four on the coordinator, slack of 4 ms | 3 | 74 | 98 | 5.0 | kept |
| 5 | `SCHED_BATCH` | 4 | 67 | 88 | 4.9 | kept; within the noise |
| 6 | Fan-out and anchor checks on eight threads | 5 | 76 | 101 | 5.2 | kept: the proposal's fan-out fell from 7 ms to 2 to 5, but the wait did not |
| 7 | Adjacent inodes for the vote logs | 6 | 81 | 102 | 6.0 | no gain shown here; 28 ms against 18 in the disk test below |
| 8 | Garbage collection between rounds | 7 | 72 | 95 | 5.5 | kept; this is the baseline |
| 9 | Begin both pairing checks after the prepare vote | 8 | 75 | 89 | 5.5 | dropped; commit `7027a9f` |
| 10 | Sync after both direct writes, instead of `O_DSYNC` | 8 | 68 | 80 | 5.4 | kept; the build before it measured 76 and 106 in the same minute |

For scale, row 0 with its files on tmpfs gave 80 and 102 ms, and row 5 on tmpfs with `GOGC=400` gave 50 and 65 ms.

## What the profiles showed

- **The Go runtime, not cryptography, came first.** In row 0 the monitor thread took 17% of the nodes' CPU and the scheduler 11%; the two pairing
  checks took 11%. The monitor sleeps 20 µs at a time while a process is busy, and every wake-up is expensive in a virtual machine. Timer slack
  stretches those sleeps. It would also delay the slot's start, so the voting loop has a timerfd, which has no slack.
- **A third of the work was for votes that no certificate used.** The coordinator now asks the previous certificate's signers, and the others only
  if a vote is late. The signer set then repeats, which also cuts a pairing check from 864 to 638 µs. The cost is that one slow voter delays the phase
  until the hedge, and that a reserve member may not vote for a whole epoch.
- **Wrong guess: the coordinator's sends were the bottleneck.** They took 17 to 34 ms a phase at first. With eight threads they take 2, and the time
  reappears as waiting for the disk and for free cores.
- **Wrong guess: idle cores during the disk wait could do part of the pairing checks.** Only the hash and one Miller loop can be done without the signature,
  about a fifth of a check, and the members that get their votes out last are the ones that the quorum waits for.

## The disk

200 processes each make one 4 KiB block durable in two files, starting within 4 ms of each other. The time is the median over 12 bursts until the last one finishes.

| Method | Adjacent inodes | One inode per block |
| --- | --- | --- |
| AIO with `O_DIRECT` and `O_DSYNC` | 19.3 ms | 28.1 ms |
| **AIO direct writes, then AIO `fdatasync` of both** | **14.1 ms** | 22.7 ms |
| `mmap` of pages dirtied in advance, inode synced in advance | 16.8 ms | 17.9 ms |
| For scale: direct writes and one flush through another file, which no file system promises | 13.3 ms | |
| For scale: direct writes alone, not durable | 6.6 ms | |

## A trace of the round

Single runs could not resolve less than 8 ms, and the first roofline (43 ms, two thirds of it the disk) was put together from micro-benchmarks. A throwaway build then logged
every send and signing request at all 300 nodes. It resolves about 2 ms, and showed that roofline to be wrong: the disk bounds only the prepare phase, and the rest is CPU.
The table has the median slot, in ms from its start, on a machine that ran nothing else.

| Event | Before the changes below | After | Floor of the step |
| --- | --- | --- | --- |
| the coordinator has checked the anchors and asks to sign | 7 | 4 to 7 | 3: 300 wake-ups, and 200 checks on 8 threads |
| the last prepare vote is sent | 23 | 23 to 25 | 11: one sync, then 400 synced writes on one disk |
| the last commit vote is sent | 47 | 40 to 43 | 12: the next 400 writes, which overlap 200 checks |
| the median member has the certificate | 59 | 49 to 53 | 7: the coordinator's check, and half of 300 checks |
| the last member has it | 73 | 60 to 65 | 6: the other half |
| the median client has verified it | 65 to 67 | 56 to 59 | 1 |

The floors add up to 40 ms for the last client of an ordinary slot. They assume 0.55 ms a check on 16 cores: a check slows from 0.6 to over 1 ms when all 32 vCPUs run one,
so they are probably 16 cores with two threads each. The 20 to 25 ms above the floor are mostly the other work around each check, about 1 ms a node with cold caches (a wake-up, TLS, two
goroutine switches, the event stream), and the ramp at each end of a phase, where cores are idle. The p99 lies another 10 to 25 ms higher, because among 50 slots it is set by the worst one,
and it follows the time that the virtual machine waited for its host. The recorder shares the cores, and adds about 7 ms.

| # | Change | Last member, ms, two runs each | Verdict |
| --- | --- | --- | --- |
| 11 | A hedge delay for each phase, `70321c7` | unchanged; hedged slots fell from 2 of 46, 3 of 26 and 1 of 26 to 0 of 26 | kept |
| 12 | Precompute after the prepare vote's send | 71, 69 against 71, 71 | no gain: the prepare phase grew by 5 ms |
| 13 | Precompute during that vote's sync instead, `3d7886c` | 66, 63 against 71, 71 | kept |
| 14 | No timer slack on the coordinator, `a281f5e` | 67, 63 against 71, 69 | needs a privilege |
| 15 | Timer slack only on the monitor thread, `aea2cc6` | 60, 65 against 63, 64 | kept for 14's gain, but on top of 13 it is within the noise |
| 16 | Time slices of 20 ms | 71, 69 against 70, 64; later 60, 65 against 63, 67 | no gain at 300; kept for [1,000](scale.md) |
| 17 | Pin each node to 1, 2, 4 or 8 cores | 93 and 75; 77; 76; 74 against 78 | dropped |
| 18 | Wait for the disk in the poller, `1c98dba` | 73, 73 against 71, 69 | dropped |
| 19 | `GOGC=400` | 79 against 73 and 71, and 7 MB more | dropped |

Change 11 was a fault. Both phases shared one latency estimate, which decayed to that of the shorter phase, so healthy commit phases were hedged. Wrong guess for 17: that the scheduler left cores idle.
The phases took as long with a perfect balance. [wake-ups.md](wake-ups.md) and [pairing-check.md](pairing-check.md) have the changes that were measured in counts and microseconds.

One option was rejected without building it. A record written before the slot could reserve the prepare vote, and a member that restarts would then only skip that round. That saves 11 ms and cannot
make a member contradict itself, but the vote itself would leave before it is saved, which is a promise. The same trick for the commit vote would block a round for good after a power loss.

## Against the baseline

`laketon-lab bench --members 300 --duration 25s`, alternately, on a fresh 32-vCPU machine that ran nothing else. The seven comparisons used different machines.

| Commit | p50, ms | p99, ms | CPU, ms | RSS, MB |
| --- | --- | --- | --- | --- |
| `baseline` | 63.3, 64.6, 67.8 | 90.7, 83.2, 95.5 | 5.26, 5.21, 5.53 | 24 |
| `71ee4d7`: row 10, and evidence, stamps, member changes, metrics and the clock monitor | 69.9, 65.4, 64.4 | 103.6, 109.9, 90.2 | 5.90, 5.62, 5.46 | 29 |
| `baseline` | 70.7, 64.6, 67.2 | 89.5, 78.8, 88.0 | 5.51, 5.18, 5.27 | 24 |
| `22d30b0`: rows 11 to 16 | 60.7, 66.2, 59.2 | 84.9, 88.4, 76.0 | 5.21, 5.41, 5.20 | 29 |
| `baseline` | 74.1, 63.2, 64.7 | 116.3, 87.1, 83.8 | 5.67, 5.10, 5.14 | 24 |
| `1e8310d` | 64.8, 59.9, 59.9 | 139.4, 82.0, 75.8 | 5.45, 5.07, 5.25 | 29 |
| `baseline` | 67.1, 66.0, 66.3 | 98.7, 126.1, 84.5 | 5.37, 5.37, 5.30 | 24 |
| `fe34db5` | 58.6, 60.3, 61.4 | 76.1, 74.1, 79.8 | 5.07, 5.20, 5.10 | 29 |
| `baseline` | 63.3, 61.5, 62.5 | 78.3, 74.4, 77.5 | 5.18, 5.01, 5.07 | 24 |
| `a92a2df` | 59.3, 58.8, 57.0 | 102.8, 76.2, 74.8 | 5.01, 5.05, 4.89 | 29 |
| `baseline`, with 0.8, 1.3 and 0.1% of the CPU stolen | 72.0, 84.2, 65.1 | 90.5, 136.2, 85.9 | 5.65, 6.47, 5.20 | 24 |
| `bf9e221`, with 2.2, 0.4 and 0.2% | 83.6, 70.4, 60.3 | 230.0, 106.2, 82.3 | 6.15, 5.72, 5.12 | 29 |
| `baseline`, with 1.1, 0.2 and 0.3% | 72.9, 78.2, 67.8 | 129.7, 149.9, 88.9 | 5.82, 6.04, 5.33 | 24 |
| `1031be4`, with 0.5, 1.9 and 1.5% | 65.7, 81.9, 64.1 | 93.7, 99.2, 94.4 | 5.36, 6.15, 5.45 | 30 |

The services had cost about 10 ms of p99, and that is won back. Against the baseline the median is 2 to 7 ms lower. Only in one comparison is the p99 below the baseline's range, so no gain in the p99 is shown.
With 99 dead, the last pair had p50s of 60, 59 and 58 ms against the baseline's 63, 67 and 65, and p99s of 83, 74 and 82 against 77, 85 and 76.
On a slower host, in runs of 15 s, `d5724c7` had p50s of 78, 77 and 93 ms against the baseline's 94, 91 and 99, and p99s of 144, 102 and 125 against 133, 111 and 124.

A profile by the phase of the slot bounds what is left. A round takes 1,210 ms of CPU in all, which is 38 ms of 32 vCPUs even with none idle; 630 ms of that is BLS arithmetic. Another 400 ms follows in the middle of the slot.
So the round alone uses the 4 ms that a member may have, and a p99 of 50 ms would need every slot within a third of a perfect packing. A pairing twice as fast would save about 8 ms, and neither library has one.
[alternatives.md](../decisions/alternatives.md) has other transports and collectors, and CometBFT.

## Open: a slower tail on one host

Three alternating runs of 30 slots gave `2038cfa` a p99 of 98, 102 and 97 ms, against 81, 83 and 73 for `0fbfac0`, and 6% more CPU time. `082ec44` had been level with it.
With so few slots the p99 is the slowest slot. Single runs of 20 slots on another host of that kind gave 88 ms at `21f36e5`, 78 at `0abd2bc`, 77 at `cc16de5`, 98 at `249673c`, 74 at `a44400e`, 104 and 72 at `2038cfa`, and 82 at `0fbfac0`.
Their medians were 59 to 67 ms. So those runs name no commit. The next step is a trace of the slow slot, in runs of several minutes.
