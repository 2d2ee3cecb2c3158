# Timeouts that cover the tail

## Problem

With a third absent, a phase lasts as long as the second-longest stall among the others. The phase timeout follows the second largest of 8 samples, so about one phase in five exceeds its estimate.

1. **False depositions made the tail.** If `f` liars complain, a sixth of the members complete a complaint certificate. It races the prepare certificate, and the repeat then times out too. One simulated batch took 3 s.
2. **Real failures were detected slowly.** The same stalls make timers late, which [extends every deadline](overload.md#the-scheduling-delay) by up to 0.75 s a phase.

## Rules

None applies on a local network, where the coordinator collects the commit votes and could cause each of them.

| Name | Rule |
| --- | --- |
| memory | The phase timeout of a deadline is at least the longest of the last 128 commit phases, up to half a period. |
| doubling | It doubles, up to 0.6 periods, while a prepared header awaits its repeat. |
| prompt complaints | Late timers do not delay a complaint in a batch's first three attempts, unless one of the last 16 batches outlasted its slot or a repeat is due. |

## Simulated results

`TestPace -members 58 -stall-interval 2s -muted -runs 4`, without the pipelined round. *False complaints* is `silent_both_losses -slots 400 -behaviours false_complaints,silent_coordinator -lying-coordinators 0`,
and *lying coordinators* is `lying_coordinators -slots 300`. Times are in ms.

| Rules | False complaints: served, % | Wait p99 | Longest gap | Failed rounds | Lying coordinators: served, % | Wait p99 | Longest gap |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none | 98.4 | 598 | 2,511 | 12 | 94.7 | 2,259 | 6,656 |
| memory | 97.7 | 986 | 2,713 | 20 | 91.0 | 2,326 | 5,576 |
| doubling | 98.3 | 819 | 5,161 | 11 | 90.5 | 2,181 | 5,379 |
| prompt complaints | 96.2 | 1,814 | 4,705 | 28 | 91.3\* | 2,693 | 6,378 |
| memory and doubling | 97.9 | 821 | 5,219 | 12 | | | |
| **all three** | 99.1 | 492 | 1,577 | 5 | 93.7\* | 1,540 | 2,985 |

\* Before the exception for repeats.

**No rule gains by itself.** Together they shorten the tail, and do not make lying coordinators cheaper. A few long gaps decide each row, and the runs diverge to
other coordinator orders, so differences of a point are noise. With a stall every 3.5 s, an earlier form of all three raised 98.3% to 99.7%, and cut the failed rounds from 30 to 9.

## Stalls on real processes

72 members in three regions with both losses and a stall every 2 s, without the pipelined round. 23 liars complain falsely, withhold votes, and are silent as collectors and coordinators.
Runs of 140 slots alternated on an idle host of 32 cores, beside four other clusters. Times are in ms, as p50 / p99.

| Seed | Rules | Served, % | Wait | Floor | Longest gap | Time request | Final seal p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | none | 99.99 | 132 / 335 | 83 / 241 | 1,005 | 655 / 1,343 | 1,097 |
| | all three | 100 | 112 / 260 | 78 / 233 | 858 | 639 / 1,278 | 765 |
| 2 | none | 100 | 106 / 287 | 63 / 228 | 821 | 622 / 1,245 | 791 |
| | all three | 100 | 107 / 279 | 65 / 229 | 836 | 622 / 1,245 | 1,164 |
| 3 | none | 100 | 109 / 253 | 72 / 214 | 797 | 622 / 1,245 | 746 |
| | all three | 100 | 108 / 262 | 72 / 216 | 766 | 622 / 1,310 | 759 |

**These runs show neither a gain nor a loss.** The host's own delays explain the first row. Without the rules, a round fails about once in 130 simulated slots, so these runs are too short.

## Overload on real processes

90 processes in three regions were confined to one core for 20 s of a 28 s run, on a host with other jobs. The builds alternated. The last two also ignored the backoff.

| Build | Batches in 56 slots | Failed rounds |
| --- | --- | --- |
| none | 26, 27, 29 | 0, 3, 0 |
| all three | 29, 28, 29 | 0, 0, 0 |
| prompt complaints also after late batches | 26, 27, 27 | 2, 2, 3 |

The simulator's overload tests keep their limits.

## What failed

- **Prompt complaints of a repeat.** Late timers also extend the commit wait, so the others complained of a repeat for which one needed member was still waiting. The skip votes then waited for that member too,
  their samples stretched every timeout, and one gap lasted 18 s. By itself the rule served 92.9% instead of 96.2%.
- **Prompt complaints that also ignored the backoff.** The backoff alone covers delays that no sample shows. With prepare votes that take 330 ms, the cluster then never stopped deposing coordinators: `sim.ClusterTooSlowForItsTimeoutsSettles`.
- **Doubling on a local network.** With syncs of 200 ms, `sim.SlownessThatAllMembersMeasureDeposesNoCoordinator` had two failed rounds.

## Open

- Gaps of about 2 s still occurred on real processes at six sites with a third silent, without the pipelined round. They were not traced, or compared with commit 981e2424.
- In the simulator, a member that a stall makes read a proposal late refuses it as stale and skips. With a bare quorum that fails the round of an honest coordinator, whatever the timeouts are.
