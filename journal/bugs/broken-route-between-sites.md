# A broken route between two sites stops batches

Narrowed. Found by a model testing the relays of reservations on real processes. a5c6ce3f, which has no reservations, served every slot.

**How it showed.** Two groups of 9 members had no route to each other, and 3 more reached both. Batches stopped within 10 s, without a restart or a liar. So they did with groups of 14, 14 and 3 and all 31 up.

**Cause.** The relays were built for one pair of members. A requester drew two relays from all direct peers, most of which reached no target, and each relay asked four targets.
The first request followed the lapse by 0.5 s, which cost the coordinator its role, and few successors reach a quorum. After 8 s the members started recoveries, which need direct replies.

**Fix.** No rule for what counts as a reservation or a witness has changed.

| Change | Without it |
| --- | --- |
| A requester keeps the relays that have supplied renewals, and tries 16 others while it is short. A relay asks up to 16 targets. | Every simulated layout of 16 and 31 members stalled. |
| It asks once its *next* round has been unreserved for 250 ms. | The lapse deposed the coordinator, and layouts with one relay stalled. |
| It divides the targets among the relays, and omits those whose relayed reservation lasts. | A bare quorum of 121 stalled, and still can. |
| All peers together may exceed their request budgets by 250 relayed messages a second. | A bare quorum of 61 stalled. |

A relay also passed on every renewal that liars sent it. With 20 of 61 that was 334 frames a second, above the requester's flood limit of 268, so the requester would expel an honest relay.
The requests and renewals that others cause on one link are now limited to half of that limit.

**What remains.** A bare quorum needs every reservation of the other site. With groups of 36 and 9 relays, one of two simulated runs stalled, and with groups of 90 and 20 relays both did.
The relays' allowances are the suspected limit; it was not traced. Liars can still [flood the relays](two-machines-sign-in-one-round.md#relayed-renewals), now with forged renewals instead of requests.

One real run of 9, 9 and 3 on loaded cores had no batch in its last 11 s, while rounds went on; three on idle cores served every slot. Its cause was not recorded.
In the simulator, a coordinator that loses its role costs 5 to 23 s in such layouts, until another reaches both sites. That is the same without reservations.

A model testing the fix on real processes stalled sites of 10 with one relay in two of two runs, and sites of 9 in two of three if the other members stopped after the cut. A build that gave each relay every target still stalled.
Its guess is that the 16 trials miss the only relay among 20 links that look open. The simulated test with one relay has smaller sites.

It also found that a member whose links to `q` others close stops at once, which a5c6ce3f did not. That rule is older than this fix, and keeps a [disconnected machine](disconnected-primary-keeps-signing.md) from restoring its records.
Removing it now that rounds are reserved was not attempted (`sim.KnownIssueMemberWithFewLinksStallsBareQuorum`).

**Tests.** `sim.RelaysBridgeBrokenRouteBetweenSites`, `sim.RelayPassesOnNoFloodOfRenewals`, `sim.RequestsOfManyLiarsBlockNoRelay` and `sim.SelectiveLiarsStarveNoRelay`.
`sim.KnownIssueBrokenRouteBetweenLargeSitesStallsBareQuorum` and `sim.KnownIssueManyLiarsFloodRelays` show the rest.

**Cost.** A member whose reservations are late sends at least 16 requests a second instead of 2, and earlier. Liars can cause up to 250 more signature checks a second at a member that is requesting.

## A new epoch (open)

Found by a model testing the fix on real processes, with sites of 9, 9 and 3 and epochs of 32 batches. No batch came in the 65 s after the first epoch; a5c6ce3f had none in the 25 s after its third. Each build ran once.
Only 3 of 31 coordinators reach a quorum, and the skipped rounds slowed to between 5 and 25 s each. That was not traced, and there was no time for a fix. `sim.KnownIssueEpochChangeStallsBareQuorumBetweenSites` shows it.

## Timing

Two of three runs of 107d4fe6 with 300 healthy members took 17 ms of CPU for each member and slot instead of 10. In one, the host withheld much of the CPU time, and only 6% were served; the other had little steal and served all.
Trial relays were the suspect. Three runs each of this fix and its parent, on 32 and on 10 cores, showed equal CPU time and frames, and so did not confirm that. Three further runs of faa13611 took 10 to 11 ms, and one of a5c6ce3f took 14.6.
