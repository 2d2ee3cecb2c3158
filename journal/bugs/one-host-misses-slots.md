# 300 members on one host miss slots in six situations (open)

Found by models that ran the scenarios at full size. Each test runs its scenario up to three times, and only with `-known-issue-members`.

| Situation | How it showed | Cause and attempts | Test in `cmd/laketon-lab` |
| --- | --- | --- | --- |
| 99 standbys take over | a batch after 9 s in one run, and none within 16 s in another | Probably their 15,000 handshakes. [Four changes](../decisions/recovery-without-margin.md#all-99-standbys) made the leases pass in 3 s. | `KnownIssueManyStandbysResumeLate` |
| 75 members return | rounds failed for 4 s, and `hosts-power-loss` served 91.9% | [The returning processes take the others' cores](#the-return-of-a-machine). With 15 of 60 on their own simulated machines, no slot was late. | `KnownIssueReturnOfManyMembersCostsSlots` |
| 100,000 time requests a second | 6 of 30 slots missed, and refusals after 12 s | The clients and the nodes share the cores. [Early refusal](../decisions/request-overload.md) kept every slot in other runs. | `KnownIssueRequestOverloadCostsSlots` |
| an evidence flood | the p99 more than doubled in one of three runs, and 8 slots were missed on a busy host | [Pacing](../decisions/evidence-after-voting.md) reduced it. | `KnownIssueEvidenceFloodDoublesWait` |
| two halves are joined again | the last member was current after up to 3.7 s | [The heal fills all cores](#the-heal-of-a-partition). | `KnownIssueHealOfHalvesCatchesUpLate` |
| an evidence storm with lying collectors at six sites | 50 to 70% served | [Not traced](#lying-collectors-at-six-sites). | `KnownIssueEvidenceStormAtSitesCostsSlots` |

With 12 members, the first two kept their limits in three runs each.

## The return of a machine

`hosts-power-loss` at e28eb862 missed 5 slots at the return in one of two runs, and `hosts-quarter-returns` 8 in one run.
While the 75 processes start, the host's run queue grows from under 15 to between 226 and 506, idle time falls from about 70% to between 6 and 14%, and up to 627 tasks wait for the one disk.
A profile of those 5 s has no dominant function: establishing the 16,875 links takes 10% of the samples, and the voting loops 13%.
The other members' phases time out because they wait for a core.

As a control, the returning machine was pinned to 8 cores and the others to the remaining 24. In both runs, no slot was missed in the 14 s after the return.
Other jobs shared those cores: the returning nodes needed over 13 s to start, and the second run missed 7 later slots, which was not traced.
The power loss of all four machines saturates the host for 15 s in the same way, and batches resumed 10 and 12 s after the restart.

The first test of this row used the lab's own `power_loss`, and did not reproduce the bug in three runs. That fault keeps the page cache and resets connections. The test now uses real disk images.

## Runs at e28eb862

| Scenario | Runs | Result |
| --- | --- | --- |
| `time-requests-load` at 100,000 a second | 2 | 0 and 2 of 30 slots missed; refusals at p99 in 0.29 and 2.2 s, against 0.25. The test asked only for missed slots, which many runs do not show, and now takes either limit. |
| `gateway-one-disk` | 3 | 0, 25 and 23 of 30 slots missed |
| `evidence-flood` | 1 | no slot missed; the wait's p99 rose from 52 to 679 ms; the last proof took 6.2 s |

Builds and unit tests ran beside these at the lowest priority.

## Three runs of the fault scenarios

[Performance](../../docs/performance.md#faults) has the runs of 4b8b7ce4 and a5c6ce3f. Both commits miss slots while `crash-loops` and `hosts-power-loss` restart ten members every 1.5 s, most in the runs with the most steal.
That fits the cause above, but those runs have no profile. The longer wait in `hosts-power-loss` is attributed to the further recovery messages from the saturated host and from the small difference at 60 members, not from a profile.

## The heal of a partition

`split-partition` allows 3 s from the heal until every member is current. It took 3.7 s in one of three runs at 4b8b7ce4, and 2.3, 3.0, 3.4 and 2.5 s at 26c1d5de; a5c6ce3f took 1.8 to 2.97 s.
In the last run, the run queue grew from 45 to 885 at the heal, and idle time stayed under 10% for 3 s, while 22,500 links were established and their members recovered.
With 60 members, beside another cluster, it took 0.27 s. No fix was attempted, because it would be work on speed. Two of seven runs missed the limit, so the test often misses the bug.

## Lying collectors at six sites

Three runs of `evidence-storm-sites` at 26c1d5de proved every liar within 2.8 s and broke no promise, but served 70, 63 and 50% of the judged slots, and 97, 63 and 73% of those under honest coordinators. With 60 members, one run served all.
In the last two, slots were late for 7 to 15 s after the heal. In the third, the host then had 15 to 37% of idle time and a run queue of up to 474. That fits the cores being shared.
In the third run, slots were also late by up to 2.6 s before the partition, with half of the host idle, so the cores do not explain everything.
A site without an honest collector would look like that, but the collectors of that run were not checked.

`evidence-once-sites` kept its limits in two runs. `evidence-flood-sites` served 99.7% with a p99 of 455 ms against 149 ms before the flood; in an earlier run on 30 cores, it served 16% of the judged slots.
