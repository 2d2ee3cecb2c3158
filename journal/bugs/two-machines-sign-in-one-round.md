# Two running machines of one member sign in the same round

Found by three models testing failovers on real processes, in four ways.

**How it showed.** A member's second machine or signer obtained witnesses and voted while the first still ran behind a partition. The first voted again after the heal.
With `f` liars, two headers were certified for one batch, and the honest member was accused.

**Cause.** Matches say only that no other machine has had witnesses so far. Everything after that rested on [timeouts](disconnected-primary-keeps-signing.md), and each repair left another way around them:
a match that was revoked within 8 s, rounds and replies from liars, a late grant, and an old certificate that a signer took for contact.

**Fix.** [Reserved rounds](../../docs/concepts/how-it-works.md#reserved-rounds), in `internal/restart/reservations.go`. No clock or link takes part. A remote signer counts signed reservations itself, so its node need not be honest.

**Designs that failed on paper.**

| Design | Counterexample or cost |
| --- | --- |
| A reservation is a match of the nonce record | The first machine restores its record by an announcement before it notices the second. Each then has `f` honest members and the liars. Only a total order of the takeovers prevents that. |
| Ballots without the log's identity | Liars can make any restart send fencing requests. Its own higher ballot then ends its reservations, and a bare quorum stalls. |
| Ballots from the wall clock, or a counter above all replies | One wrong clock, or one liar, locks the member out for good. A ballot now starts from the verified round, and a peer accepts none that is 1,024 rounds ahead. |
| Reserving from the current round | A peer can lose that round with its power, and then understate what it has reserved. Its latest vote is durable. |
| Witnesses withhold their votes for one round, as a signal | That round needs `q + 1` abstentions, so any liar could stop the chain. |
| Peers refuse the first machine's votes | A lying collector aggregates them. |

**What changed while building.**

- A member whose round was not reserved abstained after 500 ms. When liars hastened the rounds of a slow network, that spoiled every long attempt (`sim.HastenedSkipCertificatesDoNotStopSlowNetwork`).
  It now abstains only if its own reservations have run out too, so that two members who need each other's can continue.
- A liar claimed to be a witness with ballot 0 before it was asked, and so voided the log's ballot (`sim.MoveSeeds`). Only the ballots of the current recovery count.
- One member held a rival's ballot from the next round, and the requester rose towards it by 17 in each request (1 of 500 seeds with moves). One claim now raises a ballot by up to four rounds (`restart.BallotExceedsThatOfSingleMemberWithinLimit`).
- A stalled cluster took seconds for each reserved round. Members now abstain at once after an abstention certificate, up to the horizon of a member that they have witnessed, and send the abstention to those with a lost log.
- The signer's timeout for a horizon that it had passed on is gone. At a period over 7 s it voided the open batch after every clean failover, as a further model found (`guard.SignerKeepsHorizonThatItHasGranted`).

- The further frames changed every simulated run, and two tests that had passed with their seeds failed. A quorum that abruptly needs a disk with syncs of 1.4 s took 23 s once, because that member's abstentions delayed its skip votes.
  It now abstains only after the time of two writes. `sim.StampLeadEndsSoonAfterAFault` had failed with 4 of 24 seeds before, and now counts roots instead of seconds.
  A packet cap at half the need no longer missed its limit in 100 seeds, so `sim.OverloadCostsOnlyItsShare` has that case again. The need, and so the cap, has grown.

**Stalls that the fix caused,** found by a model testing it on real processes. Each needed a bare quorum.

| Stall | Repair | Test |
| --- | --- | --- |
| One peer kept the ballot of an abandoned move, so its reservations never counted again. | A confirmed log takes a higher ballot from `q` witnesses. With `q - 1`, a rival whose witnesses have accepted different ballots could still sign. | `sim.FirstMachineOvertakesBallotOfAbandonedMove`, `restart.ConfirmedLogRaisesBallotOnlyAboveRoundsOfRivals` |
| After `recover`, the ballot was that of the round before the catch-up. | Each request has at least the ballot of its round. | `sim.RecoveredMemberTakesBallotOfCurrentRound` |
| Two members without a route to each other lacked each other's reservations. | A third member relays signed ones. | `sim.BareQuorumWithBrokenRouteRelaysReservations` |
| After packet loss, a replacement's certificate overtook the reservations for its round. | They count when they arrive, also from leavers. | `sim.RenewalsThatFollowHandoverConfirmLog` |
| An upgrade on a full disk could not allocate `votes.ballots`, so the member answered nobody. | It answers queries, and is no witness until it has room. | `signer.UnallocatedBallotsFailOnlyTheirOwnSync` |

One remains: those reservations may never arrive, as when a remote signer's node restarts then (`sim.KnownIssueLostRenewalsAtReplacementStallBareQuorum`).
A liar and the joiner would give the same replies if another machine had obtained witnesses in the gap. Tolerating a gap of some rounds would instead stall a member that rebooted in them.
The leavers could vouch for it after the handover, but only with retired keys, which was not built.

**Tests.** `restart.ModelReservesNoRoundForTwoLogs` searches three logs, all orders of requests and restarts of peers, and finds each of its five mutations. It covers one member set, and [a ballot from the previous one](signer-takes-ballot-of-earlier-set.md).
`sim.FirstMachineStopsBehindPartition` forks without the reservations or without the ballots. Also `sim.SecondMachineWaitsForRoundsOfFirst`, `restart.RevokedMatchReservesNoRoundOfSecondMachine`,
`guard.GuardSignsOnlyInReservedRounds` and `guard.HandoverKeepsConfirmationOnlyIfItsRoundIsReserved`. The simulator no longer excuses a conflict between two processes of one member.

**Cost.** Each member sends and receives up to 8 more frames in a round, or `n / 48` above 385 members. Each for a remote signer is signed.
A member that starts without a marker waits until the rounds of its previous boot are over: at most 2 more rounds with up to 9 members, 5 with 30, and 43 with 300. After a longer outage it does not wait, unless a witness lies or has just started.
After a power loss of all, those rounds end by abstentions, one after the other. A member that moves to a new machine with a rotation waits as long after the handover.
If the others fall to a bare quorum during that wait, batches stop until one more returns.

**What remains.** Both machines can abstain in any round, so the member counts among the [old disks](../../docs/concepts/how-it-works.md#old-disks). So does a peer that has lost `votes.ballots`.

## Relayed renewals

A tester forked a batch through the relays. A liar replayed an old renewal, whose low rival ballot was then paired with a later round. A round now keeps its own rival ballot
(`guard.ReplayedRenewalReservesNoLaterRound`). Neither the model nor the simulator had found it.

Relay requests are unsigned. A member reads the ballots on the first request after its start, and repeats a renewal on request after 2 s. The requester ignores a nonce above its own.
`restart.ModelGainsNoRoundFromReplayedReservations` now searches sequences of one peer's reservations, and finds that fork if its fix is removed.

**Liars blocked the relays,** and so stopped a bare quorum with a broken route. The simulator shows three ways with 7 members, each without a batch.

| Attack | Repair | Test |
| --- | --- | --- |
| Two liars displaced the honest relays from a list of two. | Each relay replaces only its own request, and the renewal goes through all that asked. Their request budgets bound the frames. | `sim.LiarsDisplaceNoHonestRelay` |
| One liar named a false nonce to a member that had restarted. | The member uses its durable record. It also signs for one other named nonce, chosen at random, because the requester may have rebooted. | the same, and `restart.ForgedRelayRequestsDisplaceNoHonestOne` |
| Liars used up a relay's shared allowance for passing requests on. | Each requester gets one a second. | `sim.FloodOfFewLiarsBlocksNoRelay` |

No repair changes what a reservation permits: liars could already choose the nonce and the path. Signed requests were rejected. They need a new signer operation and a proof of freshness while the round stands still, and do not stop the third attack.

That one remains in a larger set (`sim.KnownIssueManyLiarsFloodRelays`). The requests that a relay passes on for `f` liars can use up its own budget at the target, which shrinks with the member count.
One message for all requesters would avoid that, but each liar could then make a member send its renewals through every honest relay.

**Cost.** Forged requests can cause two signatures instead of one for each member and renewal.

A model testing relays on real processes found two more stalls of a bare quorum with a broken route, without liars.

- **A remote signer refused every relayed renewal** for a member that had never presented a nonce, because a query would have filled that empty record. A renewal is no reply, so the signer now checks only its ballots (`guard.GuardSignsRelayedRenewalWithoutRecord`).
- **A restart or pause ends the batches** until the route is repaired, because a recovery needs `q - 1` direct replies, as it did before reserved rounds. This is open (`sim.KnownIssueRestartStallsBareQuorumWithBrokenRoute`).
  Relayed replies were not built. They would bypass the links by which peers refuse a second process, and a relay could fill an empty record with a false nonce.

## Lost renewals at a replacement

No safe rule is known without the leaver. Let a second machine have had the leaver and `q - 1` others as witnesses in the unreserved rounds, among them `f` liars. It then has a quorum in the new set.
The first machine gets the same replies from the liars, the unreached members and the joiner as it does if no second machine exists.

Repeating a lost renewal is safe, but helps only if it was issued. A member issues none while the link is closed, as in a node's restart. A later one would need the leaver's retired keys, and is the case of `sim.KnownIssueMemberAbsentAtReplacementStallsBareQuorum`.
