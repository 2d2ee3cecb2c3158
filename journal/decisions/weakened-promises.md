# Promises weakened after commit 0fbfac0

A model compared the manual of 0fbfac0 with today's manual, code and tests. It did not run that commit, so "original" means what its manual said.
Each promise that does not hold is a [known issue](../../docs/known-issues.md); its test is named here without the prefix `TestKnownIssue`. No fix was attempted in this review.

## Does not hold

| Original promise | Today, and why | Test |
| --- | --- | --- |
| A certified time is within the bound of the honest median at some instant of its vote. | A member checks each side of the bound at a separate clock reading, so that it can wait for a postdated header. With every clock stepped to 350 ms slow and then to 1 s fast in one vote, none came within 310 ms of the certified time. [No protocol](simulated-network-and-attacks.md) covers every such case, but the single reading of 0fbfac0 would have refused this one. That case is [fixed](../bugs/clock-steps-across-bound.md), and the test shows one that remains. | `ClocksEnterTimeBoundInTurnDuringVote` |
| A liar hides a conflict only by exceeding its own limits. | All members share 65,536 statements of a class, which bounds memory. 99 liars fill that in 45 s, each with 662 of its own 2,048. Only a member with the longest queue loses a statement. | `SharedLimitDropsHalfWithinMembersLimits` |
| Proofs need no quorum. | After a day without a batch, a node needs links to more than `f` members. Otherwise leaked keys of a set that it still takes for current could accuse an honest firm. | `MinorityAccusesNobodyAfterADayWithoutBatches` |
| An unexpected statement is synced within about 3 s. | It takes up to about 4 s: up to 2 s to classify it, and 2 s to the sync. The test covers the shorter window of a kill, not a power loss. | `KillBeforePassLosesStatement` |
| Without a quorum, a round is always reported as leaderless. | An isolated node answers 503 after four periods, because it cannot tell whether the others have a quorum. | `IsolatedNodeStopsReportingLeaderlessRounds` |
| Every slot gets a batch if clock spread, round trip and processing fit in the time bound. | With 7 simulated members and the default 250 ms, no slot of 10 was missed at round trips of 120 to 220 ms, and 3 were at 230 and 240 ms. | `RoundTripWithinTimeBoundCostsSlots` |
| The same, for clocks that agree. | A shared forward step of over 5 s costs 60 s, so that a brief error of a time source certifies no future time. | `SharedClockStepStopsBatches` |
| A coordinator that keeps taking over 250 ms, and 1.5 times the usual duration, loses its role. | The limit is a fixed 350 ms, which liars cannot train. The median wait under such a coordinator was 336 ms, and no slot was missed. | `SlowCoordinatorKeepsItsRole` |
| A restarted member never contradicts a vote, but for two listed cases. | The manual lists three, with wider conditions. | `RestoredMemberSkipsUnwitnessedCommitVote`, `RestoredGuardSkipsUnwitnessedCommitVote`, `StaleMachineWithMarkerContradictsVote`, `EmptyMachineVotesInRetiredSet` |
| A fork halts every node that sees it. | Under retired keys it can look like a forgery. | `ForkOfRotatedCulpritsHaltsOneBranch` |

## Narrowed by a fix

| Original promise | Today, and why | Tests |
| --- | --- | --- |
| A failed sync stops signing, but not serving. | A node keeps delivering only while its archive or overflow log can sync. If its whole data disk blocks or fails, it delivers no new batch and answers 503 about the present. Such a node [delivered batches that it had not stored](../bugs/failing-disk-delivers.md), and its export then omitted them. A stall of one node is better than that loss, so this is no known issue; clients need a second node. | `node.HaltSigningAfterFailedSyncAndKeepServing`, `node.BlockedDiskDeliversNoUnsyncedBatch`, `signer/remote.FailingDiskNodeStoresEachDeliveredBatch` |

## Holds

| Original promise | Evidence |
| --- | --- |
| A slow coordinator starves no background work. | The row left `docs/concepts/promises.md` with the pacer that its test covered, and is restored. Work waits for a round only on a shared host, and there for less than a period: `hosttuning.SlowCoordinatorDefersBackgroundWorkForLessThanAPeriod`. |
| A killed coordinator costs no slot, and a paused one at most one. | The row is unchanged, and on a simulated LAN neither costs a slot. The README's dropped sentence was a measurement on one host, which `coordinator-failure` repeats. `KilledCoordinatorCostsSlotWithSlowSyncs` is the exception at a round trip of 220 ms. |
| A new proof reaches every peer, whatever the samples. | [Fixed](../bugs/unsampled-proof.md): `ProofOfUnsampledNodeSpreads`. |
| Halves at nodes of different releases are proved. | [Fixed](../bugs/conflict-across-releases.md): `evidence.PeerOfVersion1GetsEachUnexpectedStatement`. |
| No coordinator can drop a timely ticket or void a timely seal. | [Fixed](../bugs/old-anchors-void-seal.md) for retries: `consensus.OldAnchorsCannotVoidSealInRetry`, `sim.AuditRefusesReplayedEarlyAnchor`. The condition on the round trip only states when a ticket is timely. The original limit on an anchor's age, twice the time bound, was not derived again for today's rule. |
| The time bound holds whichever anchors the coordinator chose. | A header may be dated after the anchors' median, but each signer waits until its own clock is within the bound: `sim.SkewedAnchorsAndPausedMemberKeepTimeInBound`. `docs/reference/formats.md` still said "the lower median", and is corrected. |

## Weakens nothing

| New limit | Reason |
| --- | --- |
| Without UDP, a lost packet can cost a node a slot. | 0fbfac0 had only TCP. `pace-udp-blocked` served 100%. |
| The 10 s hold up to about 100,000 claims a second. | 0fbfac0 sent at most 16,384 a slot, and also limited the 10 s by the backlog. |
| A proof without a conviction is deleted when its keys expire or its member is reinstated. | 0fbfac0 accepted no such proof either, and did not promise to keep one. |
| A certified future time stops batches until then. | That follows from strictly increasing time. |
| History survives only if someone retains it. | 0fbfac0 could prune too. |
| The evidence store takes 132 to 680 MiB, instead of 4 to 550. | It is the cost of keeping a day of accepted proposals and seals, instead of 34 minutes. |
| The durability of votes is checked in the lab's wrapper. | That describes the test; the promise is unchanged. |
| Limits of remote signers, standbys, observers and readiness. | 0fbfac0 did not have them. |

## Undecided

The README of 0fbfac0 reported 99.86% served with 99 flooding liars and 75 restarts of the coordinator, and a p99 of 74 to 82 ms on one host. This review repeated neither measurement.
Today's README gives 81 to 91 ms, and lists the runs with liars that missed their targets.
