# Review of the checks that changed after a5c6ce3f

A model that had written none of them read the changes up to 9f2b5ad5 to CI, the scenarios, the checker, the simulator's oracle and the list of promises. It also restored older checks that had been loosened.

## Weaker, and restored

| Check | What was lost | Now |
| --- | --- | --- |
| `sim.RecoverOfLostDiskSufficesAfterLongStall` | The case with one survivor replaced that with two. | Both run, and pass. |
| `node.NodeWithFullDiskIsNotReadyUntilItHasSpace`, `remote.ClusterOfRemoteSignersRecyclesLogsAndResumesAfterAllRestart` | A minute for each batch replaced one for all, so any pace passed. | The one minute applies again, unless the host has stalled. |
| `sim.KnownIssueHalfPacketCapCanCostMoreThanItsShare` | It stopped at its first seed, with a floor of 0.6, so nothing required 0.7. | Three of four seeds must reach 0.7, and all 0.65. |
| The two other expected failures of overload | They had no bound. | Each case has a floor just below its worst of ten seeds, their mean one of 0.45, and the frames a limit of twice the healthy ones. |
| Retries in tests of real nodes | They passed over refusals for a minute, whatever the cause. | Each needs a stall of the host in the last 15 s: a probe that sleeps and syncs must have been 10 ms late. A machine that runs many tests nearly always has one, so this is strict only on an idle one. Five runs that allowed no retry passed. |
| The page's geometry | Each name had three tries. | It has one, while no notice is shown. |
| `lowest_ticket` with gateways | Void batches switched it off. | If all recent batches are void, only an outage or a lagging stream excuses a member. The report counts the excused tickets. Batches that only liars sealed, or only the last three, still excuse it. |
| The oracle's allowance | A queueing delay counted as a round trip, so the limit was 8 periods. A wide bound of version 2 counted in full. | No measurement raises it above the largest of 4 periods, 2 round trips and half the bound. Each term has a mutation, which seed 1 detects. |
| `timely_seals`, `max_seal_p99` | They left seals out silently. | The report counts those. Their deadlines follow the lead, as the promise does. |
| Tests without a lead, or only in version 1 | | The gateway's signatures and the router run with and without a lead, and the replacement of a member in both versions. |
| The race detector | It ran only on tmpfs. | The vote log and the evidence log run on the disk, and `RACE_TMPDIR` moves the rest there. One run of all at b7526b8f found no race and no failure. |
| A switch with liars | No run had one. | `protocol-switch` from a5c6ce3f kept every promise at 12 members, with a longest gap of 1.1 s. Its liars cannot link before the switch. |

Forty seeds of the half packet cap gave 0.82 to 1.08 at a5c6ce3f, and 0.69 to 1.11 at 9f2b5ad5, both with a median of about 0.95. So its one miss shows no regression.
With a third silent and a cap of 30%, two of ten seeds had **no batch in 30 s**. The known issue had not said so, and that case can have no floor.

## As strict, or stricter

| Change | Verdict |
| --- | --- |
| `race` runs `internal/gateway` on one thread | Every test still runs, and the detector compares synchronization. It sees fewer interleavings. |
| `switch`, `gateway-examples`, `gateway-faults`, `acknowledged_entries_final` | They gained a release, cases, a limit on latency, and a failure without entries. |
| The oracle counts queries and fencing requests apart, accepts previous nonces, and checks confirmations and expulsions | The first two follow the protocol, and the others are new. |
| Retargeted mutations | Each still removes its mechanism. `joiner_witnesses` and six others are new. |
| `OneHonestCollectorServesItsGroup` | Its selective case is an expected failure, which keeps the other assertions on each seed. |
| `observer.ObserverStoresHandoverOfItsLatestBatch` | A reconnection still cannot fetch the handover. |
| Promises | Three rows gained a link to a known issue. "Exactly a quota" became "at least", and the backlog's pauses are gone; both promise more. |
| `StoppingCoordinatorCostsNoTimeout` | A stop may take a lead longer, because the coordinator's round begins that much earlier. It tests twice the offsets. |

## Later changes

The same model read each later change that removed a line of a test, an oracle or a promise. These are weaker, as the price of a fix. The others are as strict.

| Change | Price |
| --- | --- |
| [Reserved rounds](../bugs/two-machines-sign-in-one-round.md) | With `-full-scale`, three limits of the simulator failed, and now include those rounds. A member that reboots or loses its disk votes after 21.6 s instead of 0.6. Beside 99 silent members, two reboots stop batches for 5.2 s instead of 2.2, and a reboot of all for 2.6 s instead of 2.2. At 30 members only the return of a lone rebooted member has a longer limit. |
| The simulator names each stall for which it runs `recover` | It again excuses that of a member which was absent at a replacement, but only with the known issue's whole precondition. |
| The evidence table keeps young halves | Other senders can displace an entry that is over a day old. |
| Distant claims are read without a pause | `NewClaimOvertakesABacklog` no longer limits their traffic. The sender's allowance does. |
| [No gateway overtakes a silent one](../bugs/silent-gateway-is-overtaken.md) | A gateway with a full disk now holds back its successor until the firm abandons it. |

## Faults that no list had

| Fault | Result |
| --- | --- |
| A slow disk that the quorum abruptly needs; outages that stretch timeouts; withheld stamp paths; a logged seal without its availability; a leader with a gap; steal | Each is now [a known issue](../../docs/known-issues.md) with a test. |
| A late certificate might void a prompt seal before a handover | Not reproduced in 144 simulated cases around one. `sim.LateCertificateAroundHandoverDoesNotVoidPromptSeal` keeps 12. |
| `evidence-no-conflict` had no case at 12 members | Its only equivocator coordinated the whole run, and a coordinator sends no vote that it could alter. So there was no conflict. With seed 2, the proof took 2.3 s. |
| `LiarsThatServeFewMembersCauseNoLongWait` fails on 2 of 30 seeds | Once the members entered a round within 95 ms instead of 75, and once a round under an honest coordinator was repeated or failed. Neither is a promise. The test keeps its seeds and limits. |
| The rolling reboot exceeds its 1,010 ms on 1 of 8 seeds | It took 1,047 ms, and no seed missed a slot, which is the promise. |
| The lowest ticket lost in about ten runs on a saturated host | In the traced cases its member had not run for 370 to 735 ms, which the promise excludes. The others were not repeated. |
| A member was silent for 10 s at six sites | The [back-fill bug](../bugs/jitter-slows-backfill.md) had that symptom. The run needs separate machines, and was not repeated. |
| Repeated power loss with a margin of 1 gave waits of 3 to 15 s | Not traced. `DeadLinkDelaysRebootedMember` would explain up to 12 s. |
| 99 silent members served less than at be4ed232 | Not compared on the same machines. Steal alone has that effect in the simulator. |

Four real gateways, three of them started ahead, followed the change from version 1 to version 2 with gateways, and served one stream and a valid proof.
No run exists of a remote signer's full disk beside other faults, or of the switch under a real systemd.

## Second reading of dae68c4d to e28eb862

Another model, which had written none of these changes, compared them with a5c6ce3f.

| Change | Verdict |
| --- | --- |
| `race` | As strict, and two packages now run on a disk. Its list had dropped `signer/remote/remotetest`, which has no test; it uses a pattern again. |
| `operations` | As strict: the metrics port follows the manual, and a failed extraction is a new case. |
| `lab/check` | Stricter. Every ticket that a5c6ce3f judged is still judged, and the other edits only count what was left out. |
| The oracle's allowance, in three files | At most that of a5c6ce3f for every input. |
| The oracle for a duplicated member | Stricter: a5c6ce3f checked no conflict of such a member. |
| The two excuses of `lowest_ticket` | Both stay. A leader chooses its storers, so a current gateway can lack a recent signature if only liars sealed, or if the first seal after void batches outran it. Its member then stands out, as documented. |
| The overload case without a floor | Two of six seeds have no batch, and the others 0.11 to 0.60. The best of eight seeds must now reach 0.1. |
| `HonestMembersResumeWhileLiarsAreSilent` | **Weaker in four cases, not two.** With 30 members, one rebooted member may take 2.5 s longer too, alone or in turn. `ReservedRoundsDelayRebootedMembers` keeps the limits for one, two and all as expected failures. |
| `IsolatedStartAfterCanceledFailoverAwaitsSpare` | **Its stated trigger was not needed.** A connected start that is stopped before it is ready has the same effect. |
| `LiarsDisplaceHonestRelay` | It fails without the second liar, but showed only the displaced entry, not the stall. |
| `EmptyDiskWaitsOverFiveSecondsInLargeSet`, `LostNamedSetStopsBatches` | They fail for the stated reason. The first does not reproduce with 30 members, and in the second every node awaits the set. |
| `StandbyWithForgedHandoverServesNoCertificate` | It fails without the fix of e28eb862. |

### The 17 tests of a5c6ce3f that are gone

| Test | Successor | Verdict |
| --- | --- | --- |
| `AppendFailsOnceSegmentIsDeleted` | `RunningLogReportsAndReplacesLostSegment` | Stricter: the loss is reported, and no record is lost. |
| `OpenDiscardsTornTailButReportsEarlierDamage` | `DamageCostsOnlyItsRecordAndIsReported`, `SegmentWithoutOffsetsTellsTornTailFromDamage` | Stricter: every offset, and damage of the last record is reported too. |
| `BacklogIsReadFromTheTableAtOnePageInSixSeconds` | `BacklogIsReadFromTheTableWithoutPauses` | The same backlog, without the 24 s. |
| `VoteInSumIsProvedOnlyByItselfOrInCertificate` | `VoteInAnyMessageIsProved` | It required the bug, and is inverted. |
| `ConvictionOutlivesUncopiedProof` | `ConvictionWaitsForTheCopyOfItsProof`, `NodeWithLocalKeysRestoresProofFromItsCopy` | Inverted, and its control. |
| `CycleOfPagesIsDamage` | `DamagedStructureLosesNoRecord` | The same damage is reported, and loses nothing. |
| `DamagedFileYieldsNoWrongRecordAndIsReplaced` | `DamagedFileYieldsNoWrongRecordAndLosesOnlyTheDamagedOnes` | Stricter. |
| `ForgedHandoverHidesJoinerFromLeaver` | `ForgedHandoverHidesNoJoinerFromLeaver` | Inverted. |
| `LeaverReadsClaimsAfterProofDeadline`, `OnlyLeaversOfTheLastDayLengthenClaimsInterval` | `ManyLeaversEachReadClaimsEveryThreeSeconds`, `NodeAnswersTheClaimsQueriesOfAllLeaversAndStandbys` | Inverted. Neither leavers nor refusals lengthen the interval. |
| `MemberThatStandsOutLeadsOnlyBatchesWhoseAnnouncementsItMissed` | `MemberThatStandsOutLeadsNoBatchWhoseAnnouncementsItMissed` | Stricter. |
| `OnlyNewJoinerStartsWithJoinedRecords` | `ModelConfirmsOnlyCompleteLogAcrossMemberChanges` | No joiner writes that record now. The model covers one that an earlier release stored. |
| `ProcessWithNextKeysIsNotRefused` | `OnlyProcessWithoutKeysInOfficeIsNotRefused` | Stricter: the old rule let a second process vote. |
| `ClockStepsDuringVoteWidenTimeBoundByTheirSum` | `ClocksThatEnterTimeBoundInTurnDoNotWidenIt` | The same steps, now within the bound. `ClocksAreWrongBetweenReadings` has the rest. |
| `RestoredNodeKeepsForgedHistory` | `NodeWithForgedHandoverToAuthenticSetServesNoCertificate` | Inverted, on real nodes. `IsolatedNodeTrustsForgedHandover` has the rest. |
| `RotateAcceptsForeignFileOfEarlierRelease` | `RotateRefusesForeignFileOfEarlierRelease` | Inverted. |
| `TwinHandoverInGapMisleadsObserver` | `TwinHandoverInGapNeedsHistoryProof` | Inverted. |

### Tests that nobody had seen fail

Each part of these fixes was taken out in turn.

| Result | Parts |
| --- | --- |
| Its test failed | the [seven small faults](../bugs/small-faults-of-nodes-and-tools.md), the size of a page of handovers, the three checks of a channel's or a token's certificate, the observer's wait for every source, the streams' memory limit, and the rule for a shared FAT mount |
| No test failed; one does now | the size of a list of proofs, `support-bundle` with a signer's file, the warning of `check` for a possible authority, the stream route's use of the memory limit, the key file's read error on its way to the log, and the retry on a full disk while a node waits for handovers |
| No test fails | one call of a tested function: the FAT rule on a real mount |

With each retry of `nodetest` logged, one run of the packages with real nodes, on 4 cores of a busy host, needed none. The retries stay, because a stalled host would otherwise fail those tests.

## Changes after e28eb862

The same model read each change to an existing test, CI step, scenario or promise. No oracle or checker changed, and no limit of a passing test was raised.

| Change | Verdict |
| --- | --- |
| `RestartedGatewayTakesOverFromStoppedSuccessorThatSealsNeed`, `RefuseDataDirectoryOfAnotherGateway` | A new gateway with too few peers was ready, and must now refuse entries. That is a cost of its fix, and the changelog has it. |
| `SumsOverADayOldMakeRoomForAnyYoungerHalf` | `OtherSendersDisplaceNoOldSumWithinHalfOfAQuota` requires the opposite, as the promise did at a5c6ce3f. Its 19,400 entries need the doubled default of `evidence_max_bytes`. |
| Seven expected failures are gone | Each is inverted. Five leave a narrower one: `LiarAndPartitionHideEarlierGateway`, `ReplayedRecordHoldsEntriesAfterManyMoves`, `EarlierGatewayOfRemovedFirmStaysUndecidedAfterRotation`, `ManyLiarsFloodRelays` and `StoppedClocksHideEqualLag`. |
| `EmptyNodeOpensNoLinkUntilFloodedPortSuppliesHandover` | This new test was narrowed from one honest port to two. `FloodHidesHandoverOfFewPorts` keeps the first form. |
| `SlowClockWithinWideBoundDelaysFirstBatch` | Its old case is fixed and asserted. It now shows a smaller excess with another lag. |
| `RequestOverloadCostsSlots`, `ReturnOfManyMembersCostsSlots` | The first also counts late refusals, as its row does, so it can pass without a lost slot. The second runs on virtual hosts. |
| The archive's model of a power loss | It kept the content of a removed file, which made the model panic. No assertion changed. |
| The observer's scripted sources | They answer time requests, and keep their assertions. |

The new and changed tests passed 3 to 15 times each on 2 cores beside two busy loops; the deterministic ones of the simulator and the restart model ran once.

### The deadline of a starting node's fetch

A third model took 11 parts of 6f881bf3 and 49c0459c out in turn. The tests of those commits failed for 7.
The test of 49c0459c covered only its predicate, not its three uses, and nothing required that a node asks all members after 10 s.
`members.SingleHolderExtendsFetchOnlyWithFullPage` and `members.FetchAsksAllMembersBeforeItGivesUpHandover` fail for those four.

## Changes after 26c1d5de

That model also read each change to a test, oracle, CI step or the lab. No checker or scenario changed, and no limit of a passing test was raised.

| Change | Verdict |
| --- | --- |
| The oracle excuses the unannounced ticket of a member that has not voted since its recovery | **Weaker,** and without a time limit. The promise covers only announced tickets, which are all still judged. Random seeds no longer show `LiarKeepsSupersededMemberFromVoting`. |
| The oracle times a commit vote from when it is due | It can justify a larger allowance, as the reference does, under the same cap. Its check for early votes now covers sums too. |
| `LiarThatWithholdsHandoverDoesNotPreventStart` | **Weaker:** it now needs an honest holder that the node can reach. Without one the node waits, which `LiarHoldsStartWithoutRouteToHonestPort` shows. `OnlyOverAThirdOrMostBootstrapAddressesHoldStart` went with its rule. |
| `SingleHolderExtendsFetchOnlyWithFullPage` | A fetch no longer gives up, so the test requires every handover, and tells the deadline by the opening of the peer port. |
| Four expected failures are gone | `FloodHidesHandoverOfFewPorts`, `ReleasedSpareAmongEarlierPeersOvertakes` and `SelectiveLiarsStarveRelays` are inverted. `VoterExceedsModeledAllowance` was the oracle's fault. |
| `ManyLiarsFloodRelays` | Its old attack is inverted. The new one needs only 10 of 31 members, and works before that fix too. |
| `LostNamedSetStopsBatches` | Directed steps with a control replace a seed that had diverged. It has the same assertions. |
| Fixtures of the guard's witnesses, the digests and `EvictedReportRevivesNoPredecessor` | They follow the new rules, with the same assertions. |
| The model of reserved rounds; the lab's liars | Stricter: both now cover a handover. |

Each new or changed test ran 20 times under the race detector on 2 contended cores; the deterministic ones of the simulator and the restart model ran 4 times without it, and the two that need 300 processes not at all.
Two failed now and then, and were repaired: [`RestoredBackupAmongEarlierPeersKeepsOrder`](../bugs/backup-keeps-sole-gateway.md) and [`PrunedCertificatesDelayStream`](../bugs/pruned-certificates-stop-stream.md).
