# 300 members on one host miss slots in four situations (open)

Found by models that ran the scenarios at full size. Each test runs its scenario up to three times, and only with `-known-issue-members`.

| Situation | How it showed | Cause and attempts | Test in `cmd/laketon-lab` |
| --- | --- | --- | --- |
| 99 standbys take over | a batch after 9 s in one run, and none within 16 s in another | Probably their 15,000 handshakes. [Four changes](recovery-without-margin.md#all-99-standbys) made the leases pass in 3 s. | `KnownIssueManyStandbysResumeLate` |
| 75 members return | rounds failed for 4 s, and `hosts-power-loss` served 91.9% | [The returning processes take the others' cores](#the-return-of-a-machine). With 15 of 60 on their own simulated machines, no slot was late. | `KnownIssueReturnOfManyMembersCostsSlots` |
| 100,000 time requests a second | 6 of 30 slots missed, and refusals after 12 s | The clients and the nodes share the cores. [Early refusal](request-overload.md) kept every slot in other runs. | `KnownIssueRequestOverloadCostsSlots` |
| an evidence flood | the p99 more than doubled in one of three runs, and 8 slots were missed on a busy host | [Pacing](evidence-after-voting.md) reduced it. | `KnownIssueEvidenceFloodDoublesWait` |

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

[Performance](../docs/performance.md#faults) has the runs of 4b8b7ce4 and a5c6ce3f. Both commits miss slots while `crash-loops` and `hosts-power-loss` restart ten members every 1.5 s, most in the runs with the most steal.
That fits the cause above, but those runs have no profile. The one late catch-up of `split-partition`, 3.7 s, was not traced; a5c6ce3f took 1.8 to 2.97 s.
The longer wait in `hosts-power-loss` is attributed to the further recovery messages from the saturated host and from the small difference at 60 members, not from a profile.
