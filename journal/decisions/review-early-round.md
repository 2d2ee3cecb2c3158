# Review of the early round and its tests

The changes from 929a8fa3 to 986dfbc7 were model-reviewed, by a model that had written none of them. Its own fixes, below, have had no second reader.

## A late certificate voided a prompt seal

The ticket hold of batch `B + 2` used to start at the certificate of `B`, and so also gave the leader of `B` 0.7 periods to seal. Opening elections three batches ahead removed that.
With the commit votes of `B` delayed by 0.5 to 1.5 s, a seal sent 250 ms after the certificate was void for 15 of 17 delays, at worst 18 ms after those votes arrived. At 929a8fa3 none was.
The oracle missed it, because it calls a seal timely only if it precedes the anchors.

`sealHold` restores the interval, and `sim.LateCertificateDoesNotVoidPromptSeal` guards it. With a `seal_lag` of 1 there is no such interval, as before.
In `TestPace` with 48 members and 100 slots, one run each, every slot was served before and after:

| Case | Wait p99 / longest before, ms | After |
| --- | --- | --- |
| `coordinator_paused` | 177 / 196 | 186 / 197 |
| `silent_slow_network` | 253 / 275 | 252 / 336 |
| `london_down` | 178 / 179 | 178 / 179 |
| `sites_silent` | 192 / 193 | 192 / 194 |
| `liars_short_epochs` | 49 / 93 | 50 / 93 |

## Ported attack tests, each run without its defence

| Test | Removed | Result |
| --- | --- | --- |
| `LateBatchesDoNotLetCoordinatorChooseLeader` | the holds, and announcements ahead of the parent | **No violation.** At 929a8fa3 it passed without the hold too. It now requires that all honest anchors cite one ticket, which fails in 4 of 6 trials; the other two fail on the schedule. |
| `CoordinatorThatPostdatesIntoNextSlotLosesItsRole` | the complaint of a postdated header | **Passed,** because its filter also made the batch slow. Without the filter it fails. It runs on version 1 only. |
| `CoordinatorThatIsSlowForOneGroupAfterAnotherLosesItsRole` | the complaint of a slow batch, and the deadline of the commit wait | Fails. The second defence suffices alone. |
| `LateHandoverDoesNotLetCoordinatorChooseLeader` | the ticket hold | Fails |
| `ResignationBeforeTicketsDoesNotLetSuccessorChooseLeader` | the condition on an early anchor | Fails |
| `AuditRefusesReplayedEarlyAnchor` | the anchors' span and slot | Fails: the forged header gets a quorum. |
| `LyingCoordinatorCannotKeepStampsOut` | the carrier's audit; the check of stamp roots | Fails for each |
| `LostAnchorCausesNoAudit` | the anchor's retransmission | Fails |
| `LostStampRootOfCarrierCausesNoAudit` | the coordinator's wait for anchors, and the stamp lead | Fails |
| `SlowClockNeedsNoLastingCarrying` | the stamp lead | Fails. It runs with a round lead of 0 only. |
| `CarrierRequestsLostStampPath` | the request for the coordinator's copy | Fails |

23 listed mutations on audits, tickets, `parent_seal`, the held commit vote and horizons were also run, and all were detected.

## Other changed tests

- Restored: `HonestMembersResumeWhileLiarsAreSilent` runs on the default format again, with the same seed and limits. Of six seeds, one takes 1,115 ms for a rolling reboot, where the limit is 1,010.
- Added: `safety.OnlySlotStartMayUseLead`, because the reference test of the time rule has no lead.
- Weaker: the oracle takes the queued anchor age from the engine under test. It now caps that at four periods. Its check of the time bound is unchanged.
- Weaker with the product: odd attempts get twice the allowance too, a stopping coordinator may take one lead longer, and the checker's seal deadline is one lead earlier.
- Only without a lead: both tests of clock steps, `RepeatedRequestsGetBoundedAnswers`, the tests that use `cli.newMemberOperator`, and `scenarios/slow-network.json`.
- The status page's test of long names now measures each name up to three times.

## Seeds

2,500 seeds of `TestSeeds`, 1,500 of `TestHandoverSeeds` and 500 of `TestCombinedSeeds` ran on 986dfbc7 or f30ac594. Five of `TestSeeds` failed: 1439, 1456, 1559, 1575 and 5344.
The oracle was wrong. A member returned to its old machine before the other had signed anything, so its log was complete, and matches rightly let it repeat a vote within four periods.
Such a move now counts as losing no statement, and the five pass.

`SlownessThatAllMembersMeasureDeposesNoCoordinator` passed its five cases on 20 seeds at f30ac594, each with 40 of 40 batches and no failed round.

## Read without a finding

Held commit votes in the voter and the remote signer, the conditions of a chained anchor, the seed of the third open election, `parent_seal`, and group sums.
A sum is not evidence, as the manual says: a conflicting vote that appears only in a faulty collector's sum, and in no certificate, is not proved.

## Not covered

The gateway, the encodings and verifiers of version 2, anchor bundles and other changes after 986dfbc7, the restart rules for joiners, and all runs with real processes.
The directed tests ran at their default sizes, not at 300 members. Of the `TestPace` meter and the scenarios, only four scenario files were read.
