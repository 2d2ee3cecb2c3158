# The cost of a failed round

## Problem

`lying-members-default` served 99.68% against 99.9%, and nearly all late slots [followed a restart of the coordinator](../measurements/service-under-faults.md#lying-successors).
While 99 liars are silent and one honest member restarts, a round needs all 200 others. So one needless skip vote fails it, and each failed round costs a third of the slot.

A throwaway build logged every frame at 300 processes, with 32 restarts in 150 s. Nearly every skip vote of a minority was signed 0 to 2 ms before its member read the frame that it was waiting for.
The process had been off the CPU for 100 to 200 ms, and saw its timer before its sockets.

## Changes

| Change | Its own gain |
| --- | --- |
| An *early anchor* for the next round accompanies each skip vote, `7c3882f` | the retry is proposed with its skip certificate, one round trip sooner |
| A timeout that expired during a suspension waits 2 ms more, `7c3882f` | no skip vote from a resumed member in `TestResumedMemberReadsMessagesBeforeItTimesOut` |
| A member waits 31 ms for a late commit certificate before it skips a standby that is down, `bc03c17` | no skip vote in `TestLateCommitCertificateIsFetchedBeforeTheStandbyIsSkipped` |
| The reserves' wait is bounded by the baseline and not by the peak, which liars train, `0432644` | the test of liars that spread their votes fails on 0 of 24 seeds instead of 9 |

Real processes were too noisy to time them one by one. Together, the pairs not served within their slot:

| | Before | After |
| --- | --- | --- |
| Simulated, 48 members, 600 restarts, 6 to 20 ms each way | 0.089% | 0.078% |
| The same at 25 to 42 ms | 0.497% | 0.464% |
| `lying-members-default`, single runs | 0.32%, and 3 slots without a batch | 0.14%, and none |
| 300 processes, 32 restarts in 150 s, single runs | 1.8%, and 4.1% with stolen CPU | 0% |

The simulator gains little, because its members are never descheduled. Its remaining misses are three lying coordinators in a row.

## Faults on the way

The changes were model-reviewed independently, which found three. None could certify two headers.

- **A replayed early anchor.** A member signs early anchors throughout a stall, so a lying coordinator could select old ones and drop a ticket. The oracle had been edited to excuse that, which weakened a promise.
  An audit now requires the anchors to lie within the time bound, and the oracle excuses only those, `c7b81e0`.
- **Unequal backoff.** The commit timeout backed off too. Members that had restarted had a low count, and skipped each repeat before the others prepared it: seed 1042 stalled for 30 s. That timeout no longer backs off, `bf9e221`.
- **Slow commit votes.** A coordinator dropped its commit votes after two rounds. With fast prepare votes and commit votes 350 ms late, every repeat was prepared, no timeout grew, and nothing was committed.
  The fault was old, and the backoff had hidden it only in batches that had already timed out three times. The votes now count for 64 rounds, `1031be4`.

| Batches in 30 s, 10 simulated members, one seed | With a commit backoff | `bf9e221` | `1031be4` |
| --- | --- | --- | --- |
| Commit votes 350 ms late | 1 | 1 | 60 |
| The same after a backoff | 58 | 1 | 58 |
| f members withhold commit votes, and one honest member is 250 ms away | 14 | 14 | 54 |
| The same with unequal backoff | 32 | | 23 |

Without the backoff, a slow network carries 10 to 85% more messages, and up to 3.5 times as many while only commit votes are slow. Commit votes that take more than 64 repeats, about 8 s, still stall a batch.

## Not built

| Option | Why not |
| --- | --- |
| Return the role to a coordinator that has served well, or leave convicted members out of the epoch's order | All members must agree on the order, so it changes the protocol, and released nodes could not follow. |
| Sign skip votes for later rounds, to pass several convicted successors at once | A restarted member's horizon assumes that it signed nothing beyond the cluster's next round. |
| Complain before signing a skip vote | It adds a trip to every real failure. |
