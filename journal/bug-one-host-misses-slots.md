# 300 members on one host miss slots in four situations (open)

Found by models that ran the scenarios at full size. Each test runs its scenario up to three times, and only with `-known-issue-members`.

| Situation | How it showed | Cause and attempts | Test in `cmd/laketon-lab` |
| --- | --- | --- | --- |
| 99 standbys take over | a batch after 9 s in one run, and none within 16 s in another | Probably their 15,000 handshakes. [Four changes](recovery-without-margin.md#all-99-standbys) made the leases pass in 3 s. | `KnownIssueManyStandbysResumeLate` |
| 75 members return | rounds failed for 4 s, and `hosts-power-loss` served 91.9% | Not traced. With 15 of 60 on their own simulated machines, no slot was late. | `KnownIssueReturnOfManyMembersCostsSlots` |
| 100,000 time requests a second | 6 of 30 slots missed, and refusals after 12 s | The clients and the nodes share the cores. [Early refusal](request-overload.md) kept every slot in other runs. | `KnownIssueRequestOverloadCostsSlots` |
| an evidence flood | the p99 more than doubled in one of three runs, and 8 slots were missed on a busy host | [Pacing](evidence-after-voting.md) reduced it. | `KnownIssueEvidenceFloodDoublesWait` |

With 12 members, the first two kept their limits in three runs each.
