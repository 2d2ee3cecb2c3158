# Review of the tests that changed since 24168be

A model that had written none of the changes compared each test declaration with its version at 24168be. Of 217 that differed, it read the 83 that had lost a number or an assertion, or belong to the lab.
It also read the changes to scenarios, CI steps, promises and the checker. Removed tests were matched with their replacements by name, and only the eight named below were read.

## Strictness restored

| Test | What was lost | Now |
| --- | --- | --- |
| `evidence.ProofFloodCostsOneProofForEachSender` | Only unsolicited pages were still tested. | `PolledProofFloodCostsOneProofForEachSender` requires the same 4 checks. |
| `evidence.CertificateFloodIsBoundedAndDisplacesNoOtherSender` | The limit on archive reads doubled to 2,000. | At most 1,000, one for each round. It was below 1,000 while the rate dropped certificates. |
| `consensus.RecoveringMemberVotesForNoHeaderUpToHorizon` | Abstentions alone would have passed. | The first vote must be a skip vote. |
| `proofs.NodeThatCannotStoreAProofIsNotVoting`, `health.TimeInSigningQueueCountsAsSlowWrite` | After the split of `node`, neither reached the status. | `health.WriteFaultsAndPauseReachConditions` connects them to `StatusFollowsConditions`. |
| `sim.LyingCoordinatorsLeaveNoStretchedTimeouts` | It rightly spares an honest coordinator, but could then kill nobody. | It requires a killed liar. Its limits are unchanged. |

## Weaker, because the product is

| Test | Change |
| --- | --- |
| `sim.ProvedEquivocatorsLoseMostLinksAndStillFollowTheChain` | It has no limit for each liar. This review restored the limit of 54 of 108 links, and 1c24f554 removed it, because it failed on 7 of 8 seeds. The test requires a mean below 50, and that at most 18 nodes keep more than two restricted liars. |
| `sim.BareQuorumResumesAfterPauseAndRestart` | An abandoned move needs `recover`. That is the cost of [log nonces](log-nonces.md). The pause and the restart are unchanged. |
| `guard.MemberAdmittedSinceStartNeedsOneReportLess` | Removed with its unsafe rule. `JoiningSignerRestartsInBareQuorum` requires the refusal that its other cases did, and progress only for a signer that ran before the handover. |
| `freshness.KnownIssueLongRoundTripMakesCurrentNodeStale` | The former control, a round trip of 1.2 s, now reproduces the issue. The known issues say so. |
| `evidence.CertificateFloodIsBoundedAndDisplacesNoOtherSender`, `GossipFarFromTheRoundIsLimited`, `ProposalIsForwardedToEveryNodeOnlyNearItsRound` | More records are allowed, because the table drops no delivered statement and has no expiry by rounds. |
| `scenarios/hosts-combined.json` | A rolling restart replaces the rolling upgrade, at the same times, because the releases do not link. `.ci/steps/switch` covers the old data, but with 7 members and no liars. |
| The promise on durable evidence | It no longer names a power loss. Only a proposal that the node votes for is synced at once; the sync of any other statement starts 2 s later. |

## As strict

- `adversary.maxSeedCount` rose from 200 to 1,000. It bounds a search for coverage, and every searched seed must pass the oracle.
- `cli.joinWithRemoteSigner` stops a member, so that progress needs the joiner's votes. `evidence.UselessEntriesCostBoundedArchiveReads` has a lower upper limit.
- `LaggingNodeReportsRecoveringAndCanVote` became rows of `health.StatusFollowsConditions`, with the same threshold. `ReceiptExcludesSkipVotesOfEarlierRounds` became the stricter `ReceiptDoesNotReplaceReports`.
- `FailedSyncIsRepeatedWithItsWrite` and `FailedSyncStartsNewSegment` became `evidencetable.FailedCommitKeepsChangesUntilBacklogLimit`, which injects an error but drops no pages.
- `EvidenceWriteWaitsForLoad` and `PassTickerKeepsItsRateInBusyAndIdleLoops` tested deleted mechanisms.
- `evidence-flood` gained an expectation, and the operations step a switch. The checker's report changed only its writer.
