# Review of tests that changed after a failure

A model that wrote none of these changes checked whether each new test is as strict as the old one.

| Change | Verdict | Evidence |
| --- | --- | --- |
| Oracle, combined seed 801 | The old check was wrong. | The member repeated its votes after 1,339 ms in a set with a period of 300 ms. Halving the product's delay causes 6 violations under either oracle. |
| Oracle, combined seed 1784 | The old check was wrong, but the new one trusted the signer's list of logged votes. | The kill came 0.5 ms after the member's proposal. `checkRestoredVotes` now compares that list with the bytes on disk, and reports a signer that invents a vote. |
| `keepKeyDirectory` | Weaker; repaired. | Peers that send no proof to a restarted member caused 61 violations in 300 seeds before it, and none after it. `dropReplicatedProofs` keeps a proof only at its last holder: 52 violations, and seed 4565 passes. |
| Four parallel tests in `signer/remote` | Read only. | No assertion or timeout changed, and a retry was removed. The tests do get less incidental load. No mutation was run. |
| A liar's conflict goes to linked members | As strict by reading; not shown by mutation. | The transport drops a frame without a link, and the scenario still requires every liar to be accused. `evidence-once` passes at 22 members, but also does so without `RestoreRecord` at a start. That mutant was not run with the earlier liar. |
| `ReportLostNamedSetOnce` | As strict. | It catches a report without links, no report and a repeated one. Another test covers a node that is linked from its start. |
| `PruningNodeFetchesOnlyAuthenticFrontier` | As strict. | Its old text passes, and the new one catches an unchecked root and an unstored frontier. |
| Disk faults skipped `overflow.log` | No verdict depended on it; repaired. | At 12 members `disk-faults` passes with and without the hook, as at 4b3e426. `signer-outage` misses its limit with and without it (82.5% at the slow members), and passes at 4b3e426. `node.NodeDeliversNoBatchWhileArchiveAndOverflowLogFailToSync` fails without the hook. |
| Expired timers in the client | Tests added. | `client.ElapsedTimeoutCreatesNoExpiredTimer` and `ZeroHedgeDelayCreatesNoExpiredTimer` fail without the fix. They force the cause, not the crash. |
| Reproduction of the stranded conflict | The bug is gone. | It waited for a stall to pass the lease, which no longer happens. With a paused holder instead, 4b3e426 had no proof after 40 s, and today's code had three after 0.1 s, in one run each. |
| `RecoveredNodesContinueAfterArchiveWithoutCheckpoint` | The old assertion was wrong, but the new test did not check the status's batch. | It now allows one withheld batch, and waits for the status to reach the last. It passes with syncs of 200 ms, and fails if a start ignores the archive. |

A recovery that allows every statement type below its horizon, not only skips, passed the sampled seeds and directed tests under both oracles.
It passed the engine's unit tests too. `consensus.RecoveringMemberSignsOnlySkipVotesUpToHorizon` and `RecoveringMemberVotesForNoHeaderUpToHorizon` now fail with it, on an anchor and on a prepare vote.
