# What the fixes after a5c6ce3f cost

Each pair of commits alternated on an idle 32-core host, three runs each.

**Voting**, commit 17acfa53: `laketon-lab bench --members 300 --duration 15s`, healthy and with `--dead 99`. The table is in [Performance](../docs/performance.md#one-host).
Every range overlaps that of a5c6ce3f, so three runs show no cost. A node has about 2 MB more resident memory.

At ab507afc, [delivery](where-the-time-goes.md) took 27, 30 and 27 ms at p50 and 38, 49 and 38 at p99, against 28, 27 and 27, and 45, 38 and 37.

**Evidence**, commit 4a2a29d3: `evidence-storm` at 300 members proved all 99 liars in time and served 100% in each run of both commits. The host's CPU time was within the range of a5c6ce3f.

**Entries**, commit 301aede5: 31 firms at 25,000 entries a second, without a void batch or a missed slot.

| ms | 301aede5 | a5c6ce3f |
| --- | --- | --- |
| POST to stream, p50 | 803, 819, 819 | 819, 803, 803 |
| POST to stream, p99 | 1,049, 1,081, 1,081 | 1,081 in each |
| POST of one entry, p50 | 0.86, 1.03, 1.07 | 0.57, 0.70, 0.60 |
| POST of one entry, p99 | 3.96, 4.53, 5.82 | 2.42, 2.86, 2.29 |

A POST is slower by [a second sync](bug-gateway-loses-acknowledged-entries.md), so a slow disk doubles it. The host's median CPU time rose by 7%, which is within the range of the runs.

Not timed: a remote signer's further sync for each sealed batch, collectors at several sites, and gateways across regions.
