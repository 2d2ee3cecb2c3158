# Review of the rebuilt round

A model that wrote none of it read `internal/consensus` and `internal/verify` against the design, and compared the voting rules with 0fbfac0.
It found no way to certify two headers for a batch, to sign below a horizon, to panic the engine or to make an honest member an offender.
The faults were in what a Byzantine member can delay or make others compute. Seeded runs had missed them, because no simulated behaviour sent these messages.

## Faults

Each test failed before its fix.

| fault | before | after | test |
| --- | --- | --- | --- |
| A coordinator that negotiated version 1, or renewed its links every few seconds, was exempt from the censorship rule. | no conviction or rotation in 30 s | both pass | `sim.CoordinatorCannotEvadeOffersThroughItsLinks` |
| Every member coordinates some future round, so any member could evict the others' stamp paths with unsigned proposals. | 468 carry requests in 40 slots | 0 | `sim.ProposalsOfDistantRoundsEvictNoStampPath` |
| Listing certificates counted through every round. A member with an empty disk can be years of rounds behind its latest certificate. | linear in rounds | linear in certificates | `safety.ListingCertificatesDoesNotScanTheRoundsBetweenThem` |
| Forged commit certificates were verified before the coordinator's prepare certificate. Offender lists are local, so the victim could change in every slot. | 10 checks at 31 members | 1 | `consensus.ForgedCertificatesDoNotPrecedeThatOfTheCoordinator` |
| A member could replace its anchor without limit, and each was verified on the voting loop. | 144 checks for 180 anchors | 6 | `consensus.ReplacedAnchorsCostTwoChecksForEachMember` |
| Every probe was answered with a signature. | 1,000 of 1,000 | the sender's request share | `consensus.ProbeFloodCostsFewSignatures` |
| Copies of one proof were verified in parallel, while a sender's third offer was dropped although it counted as delivered. | 2 of 6 offers verified | each once | `consensus.EachOfferedProofIsVerifiedOnce` |
| Each audit response was encoded separately. | 30 messages for 30 requests in a step | 1 | `sim.SimultaneousAuditRequestsShareOneMessage` |

The first rule had required a link that stayed up, so that no honest coordinator is refused for an offer that it never got. But the coordinator controls the link.
An offer is now sent again on each new link, and its age counts from the first. An honest coordinator that is cut off for 10 s can lose one round by that.

## Costs that remain

- Each Byzantine member can fetch one audit response in every round. [Simulated](independent-check.md#costs-that-remain), that saturates a coordinator's 1 Gbit/s at 1,000 members.
- Each can make the coordinator verify one citation and two anchors in a round on its voting loop, each with a fresh ticket proof: about 0.1 s for 333, by computation.
- With `AsksQuorumFirst`, slow voters of the first quorum can delay both phases until just before the hedge: a wait of 179 ms, with no slot missed. At 0fbfac0 they were replaced, and the median stayed under 40 ms.
- A coordinator may use a ticket or seal that no selected anchor cites, or raise the time to the slot's start, before a quorum has upgraded. A member of 0fbfac0 refuses that only if it audits.

## Edits to the tests of 0fbfac0

| test | verdict |
| --- | --- |
| `LongerCommitPhaseCausesNoHedge`, `VotesThatKeepArrivingCauseNoHedge` (deleted) | The behaviour remains under `AsksQuorumFirst`. Restored as `TimelyPhasesAskExactlyAQuorum`. |
| `OneLateVoteIsHedgedWithFewReserves` (deleted) | Partial hedges are gone. `LostVoteCostsOneHedge` is new. |
| `NewReserveOutwaitsTheCommitPhase`, `SlowVotersCannotTrainTheHedgeDelay` (unchanged) | Both had lost their reserves with the new default. The first has them again. The second now covers the default only; `SlowVotersOfTheFirstQuorumCostAtMostADelayBound` has the weaker bound above. |
| `SlowCoordinatorCausesNoSubscription` (deleted) | It would fail: a late copy no longer prevents a subscription. Pushes are now the rule outside a local network. `PushesEndAfterTheCoordinatorServesEveryoneAgain` bounds them inside one. |
| `RetryAfterStaleTimeWaitsOnlyInSlowClusterWithTightBound` (deleted) | It asserted only postponed rounds. Progress under a tight bound is in `ParameterChangePassesWhileDelayExceedsTimeBound`. |
| `LyingCoordinatorsLeaveNoStretchedTimeouts`, `RepeatThatComesToNothingCostsNoTimeout` | The delays follow the new timeouts; the limits are unchanged. The first no longer delays the Byzantine members' certificates while it measures. |
| `SlowCoordinatorLosesItsRoleAtNoCost` | Weaker by design: a coordinator within two delay bounds now keeps its role. `LiarsCostAtMostOnePairInAThousand` still runs that behaviour. |
| `RoundsResumeAsLinksAreRestored` | Requested links are gone and the limits are unchanged. Its redial interval fell from 10 s to 1 s, which `transport.RedialEveryPeerPromptlyWhateverTheFailure` justifies. Paced redials on a shared host are not covered. |
| `InvalidAnchorsDoNotMoveTime` | The unsigned case had lost its check of the time. Restored. |
| `DelayBeyondTimeBound…`, `ClockDisagreementFromGenesisEndsUnaided`, `ExpiredProofFailsNoRound` | They follow the allowance and the clock guard. |
| Mutations | Every one remains, and `clock_wait` is new. |
| Oracle: time | Equal to the old check unless a clock steps during the round. Then each voter's two readings count, as the rule says. |
| Oracle: election | Looser by exactly the allowance and the citation. `PropertyLowestTicket` is new. |
| Open seals, exit status of `status`, time spellings | Stricter for seals and status. Invalid fields and a missing zone are still refused. |
| Node: backfill, thread scaling | Moved to `replica` and `hosttuning`. |
| Node: pacer, paused links | Both mechanisms are gone; see `replica.BackfillLeavesSlowLinkFreeForRounds` and package `admission`. That a malformed frame is dropped is restored as `MalformedFrameReachesNoService`. |
| Transport: requested dials, backoff, divided budget | All three are gone; see the redial tests and `admission.QuotaKeepsEachShareAndLendsThePool`. |
| Transport: `ThrottleFloodingPeer`, link states | The limit rose from 128 to 550 frames a period, because a lone peer may use the pool; `admission.PausesHoldFlooderToItsShare` covers the share. A renewed link is now reported, but still never as down. |
| Evidence: offers, requests, empty answers, expiry | Ported to polls and to expiry by rounds. `EmptyAnswersCannotStarveTheRequestToAnHonestHolder` went with requests; `FalseClaimsDelayNoProofBeyondTheTimeout` covers its outcome. |
| Evidence: `ClaimsCostBoundedArchiveReads` | It now bounds all peers together (1,200 reads a slot), and no longer one peer (256). |
