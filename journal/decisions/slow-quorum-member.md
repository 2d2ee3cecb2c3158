# A slow member that the quorum abruptly needs

## Problem

With one vote log at 350 ms a write and no spare member, [batches stopped for 9 to 12 s](independent-check-version-2.md). The simulator did the same once it dropped obsolete votes from a signer's queue, as the node does.
At 1.4 s a write, most batches took 30 s for good. Its traces showed four causes:

1. The other members measured the slow disk, but that estimate counted only up to half a period, because liars can delay commit certificates. Each batch had to fail until its attempts had raised the limit.
2. The prepare certificate came after the others' skip votes. All then awaited a commit certificate that could not form, the slow member longest, and it spent a write on its commit vote.
3. A member that had refused a stale header took no sample of that round, so it kept its short timeout and refused the next.
4. The slow member's own timeout was limited to a period, so it skipped rounds before its votes were written.

## Choice

Liars cannot delay the skip votes that follow a complaint certificate, because the honest members are a quorum. So the measured latency counts up to theirs, for 64 batches. That and the signing latency count up to four periods.

Simulator, 4 and 7 members at one site and 7 in three regions, six seeds of 12 batches each. Cells give the worst mean and the longest gap in seconds. Each row adds to the previous one.

| Rule | 350 ms | 700 ms | 1.4 s |
| --- | --- | --- | --- |
| before | 2.7; 21.4 | 4.8; 30.3 | 18.9; 57.2 |
| no commit wait after a skip vote | 1.8; 12.2 | 4.6; 28.5 | 18.9; 57.2 |
| skip votes lift the limit; signing counts up to four periods (with the first rejected rule) | 1.3; 9.0 | 2.8; 13.0 | 5.1; 24.1 |
| no commit vote after a skip vote (likewise) | 1.4; 8.3 | 2.5; 11.6 | 4.9; 22.7 |
| a refuser times its skip vote from the complaint certificate (without that rule) | 1.3; 5.0 | 2.9; 17.8 | 5.2; 24.3 |
| after a late prepare certificate, one slow skip sample counts | 1.4; 4.1 | 2.8; 8.9 | 4.9; 20.1 |

On four real processes with 350 ms writes, the longest gap was 3.7, 2.9, 2.9 and 2.5 s, and 3.7 s if the disk became slow only at the stop. With a flush of 350 ms from the stop on, it was 4.1 s.

`sim.SlowDiskThatQuorumAbruptlyNeedsCostsTimeInProportion` guards it. The cost: right after two outages in which the links stayed up, a silent coordinator can take 4 s instead of 0.5.

## A stall that this caused

In `adversary.MixMasksNoBehaviour`, seed 65, five members had measured two outages, and two restarted members had not. The five then waited 7 s for each commit certificate, while the two skipped each repeat after 0.5 s.
The quorum needed all seven, so no commit or skip certificate supplied a new sample, and one batch took 28 s. A prepare phase that is eight times shorter than the skip latency now discards those samples, and that batch takes 4 s.

## Rejected

| Rule | Result |
| --- | --- |
| A late prepare certificate ends a skip sample. | The goodput of 40 overloaded members at one site, a third silent, fell from 0.78 to 0.73 of the ideal (ten seeds). |
| A complaint certificate ends the commit wait. | No gain. |
| Every skip sample of a retry counts at once. | An outage stretched the next timeouts, and a healed partition took 5 s instead of under 2. |

## Two changes that this needed

Coordinators postdate a header by their timeout, so a long estimate kept batches late after an overload had ended: 8 of 20 runs were not served 3 s later, and 4 before this work.
An estimate above 250 ms now counts only up to twice the larger of the latest two samples, and none of the 20 is late. At one site, commit samples may also rise to the skip latency. The goodput is 0.78 with a third silent, and 0.67 without; it was 0.75 and 0.66.

A seal that reached a voter between the anchors and a late header failed the round of an honest coordinator. Only a seal that the voter held at the opening of the header's slot now does, which is all that is promised.
In 60 runs of 40 slots beyond capacity, the failed rounds fell from 41 to 18.

## Changed tests

| Test | Change |
| --- | --- |
| `pacemaker.RulesFireAtTheirDeadlines` | The two limits are reached by commit samples instead of skip samples. Five cases are new. |
| `pacemaker.CommitVotesSetPhaseTimeout/limits` | The signing share is four periods. |
| `KnownIssueRoundsFailBeyondCapacity` | It tries up to 20 seeds, and requires a quarter instead of half of the batches from each, because seed 1 no longer fails a round. |
| the oracle's allowance | It counts each skip sample twice. |
