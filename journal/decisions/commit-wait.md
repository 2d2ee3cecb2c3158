# The commit wait, and the retry after it

All figures are from the simulator, unless they say otherwise.

## Abrupt slowdowns

Round trips that tripled at once [made 4 of 100 slots late](measured-timeout.md). In each trace, the next coordinator's region ended its commit wait about 10 ms before the certificate and prepared a repeat, so the next round had no quorum.
The wait was twice the member's own prepare phase, which is short at a member that gets the proposal late.

`TestPace/silent_slow_network -members 30 -slots 12 -runs 48`:

| Wait | Failed rounds | Late slots | Longest wait, ms | Cost |
| --- | --- | --- | --- | --- |
| twice the prepare phase, and two special cases | 6 | 15 | 1,288 | |
| always `2.5U` | 0 | 0 | 350 | A paused coordinator at one site cost 235 ms, against a limit of 200. |
| **as long as the batch has been open, `1.75U` to `2.5U`** | 0 | 0 | 353 | Three liars in a row that withhold certificates cost up to 130 ms more. |

Fourfold round trips still fail 16 rounds in those 48 runs.

A repeat also had deadlines that were 83 ms shorter, because it needs no anchors. That left 187 ms for two trips and the spread of the prepare certificate, and deposed honest coordinators after one lost proposal. The rule is gone.

## A killed coordinator at a round trip of 220 ms

2 of 40 kills had cost a slot on a busy host. The next coordinator ignored the early anchors, because a trip and a sync had made their median over 125 ms older than its own anchor, and so the retry took another trip.
It now compares its anchor with the time that it would propose. Of 200 kills, 1 instead of 8 cost a slot with syncs of up to 75 ms, and 88 instead of 94 with 100 ms, where three trips and their syncs fill the period.
On real processes at high priority, none of 120 kills cost a slot even before this change, and none of 20 after it at normal priority, so it is not proved that this was the cause on the busy host.

Sending the early anchor before the round's own is signed changed nothing.

## Honest rounds that fail beyond capacity

| Cause | Change | Effect |
| --- | --- | --- |
| A postdated header voids a seal that reaches the voters during the proposal's sync. | Without that seal, the coordinator waits for the opening of the header's slot, for at most `U`. | 3 instead of 19 failed rounds in 80 runs of 40 slots with syncs of up to 200 ms. No gain at sixfold round trips. |
| At one site the coordinator's samples omit the queues of its fan-out, and its headers were up to 25 ms too old. | With a queueing delay over half a period, it keeps its margin at a slot's end. | The goodput at half the CPU time, a third silent, rose from 0.78 to 0.81 of the ideal, and the worst of 20 seeds from 0.43 to 0.62. |

Keeping that margin across regions cost 3 of 34 batches with slow syncs. A margin in proportion to the queueing delay gained nothing.

## Left as it is

- **Three lying coordinators in a row** make one slot late under 9 of 26 behaviours (40 members; at worst 780 ms). Each costs `2U` to `3U` and a skip certificate, and only a shorter timeout would change that. One epoch in 27 starts so.
- **A nearly late coordinator** keeps its role, whatever the limit. A lower one would depose honest coordinators whenever liars withhold their votes.
- **A coordinator that withholds stamp paths** keeps its role, and a time request's p99 is then 1.4 to 1.8 s. A complaint would not help: it could still mistreat just under half of the members (reasoned).

`LiarsThatServeFewMembersCauseNoLongWait` would fail on 3 of 30 seeds: twice the members entered a round within 80 and 90 ms instead of 75, and once it counts a successful repeat as a failure.
Its two fixed seeds take 30 ms, and eight runs of each gave one event digest, so chance cannot fail it.

## Changed tests

`pacemaker.RulesFireAtTheirDeadlines` has the new wait and no credit for a repeat. The liars' timing plans aim at those deadlines.
