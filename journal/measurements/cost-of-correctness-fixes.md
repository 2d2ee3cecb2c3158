# What the fixes after a5c6ce3f cost

Each pair of commits alternated on an idle 32-core host, three runs each.

**Voting**, commit 17acfa53: `laketon-lab bench --members 300 --duration 15s`, healthy and with `--dead 99`.
Every range overlapped that of a5c6ce3f: a healthy p99 of 69, 50 and 62 ms against 58, 60 and 63, and 9.0 to 10.1 ms of CPU against 9.0 to 10.1. A node had about 2 MB more resident memory.

**Reserved rounds**, commit f4911bed, by the same commands. The table is in [Performance](../../docs/performance.md#one-host).
The waits overlap those of a5c6ce3f. The median CPU time of a member rose by 21% if healthy and by 12% with 99 dead, and a node has 3 MB more memory.
After the power loss described below, the last member was current in 6.1, 6.3 and 6.2 s, against 6.2, 4.9 and 5.8. Then 5, 5 and 6 slots were missed, against 4, 1 and 4.

At ab507afc, [delivery](where-the-time-goes.md) took 27, 30 and 27 ms at p50 and 38, 49 and 38 at p99, against 28, 27 and 27, and 45, 38 and 37.

**Evidence**, commit 4a2a29d3: `evidence-storm` at 300 members proved all 99 liars in time and served 100% in each run of both commits. The host's CPU time was within the range of a5c6ce3f.

**Entries**, commit 301aede5: 31 firms at 25,000 entries a second, without a void batch or a missed slot.

| ms | 301aede5 | a5c6ce3f |
| --- | --- | --- |
| POST to stream, p50 | 803, 819, 819 | 819, 803, 803 |
| POST to stream, p99 | 1,049, 1,081, 1,081 | 1,081 in each |
| POST of one entry, p50 | 0.86, 1.03, 1.07 | 0.57, 0.70, 0.60 |
| POST of one entry, p99 | 3.96, 4.53, 5.82 | 2.42, 2.86, 2.29 |

A POST is slower by [a second sync](../bugs/gateway-loses-acknowledged-entries.md), so a slow disk doubles it. The host's median CPU time rose by 7%, which is within the range of the runs.

**A power loss of all 300**, 99 of them with remote signers, commit 9f2b5ad5. The host's CPUs waited 320 to 850 s for their hypervisor in each run, so these figures are noisy.

| | 9f2b5ad5 | a5c6ce3f |
| --- | --- | --- |
| seconds until the last member is current | 10.6, 8.9, 8.2 | 8.7, 8.5, 6.7 |
| peak memory of a node, mean in MB | 55, 54, 55 | 53, 52, 52 |
| frames in each slot, mean | 168, 153, 163 | 130, 114, 106 |

Every run resumed unaided. The median is 0.3 s later, and the restart sends about 40% more frames. One run of each commit served under 90% before the fault.

**`gateway-regions`** at 31 members, in the same runs: from acknowledgement to stream, p50 786 ms in each run and p99 1,409 to 1,475, against 786 to 819 and 1,475.

Not timed: collectors at several sites. The noise above hides a remote signer's further sync for each sealed batch.
