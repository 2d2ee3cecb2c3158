# New standbys counted no quorum in a partition

Found by a model testing `standby-on-both-sides` with 99 members: a gap of 22 s, which ended only when the signers lost power.

**Cause.** A standby learned another standby's address only from that member's holder, at ten queries a second. The partition came 4 s after the standbys' start,
when three that were logged knew 6 to 10 of 32 addresses. They counted no quorum, so the lease stayed.

**Fix.** A node's first survey sends 100 queries a second. In a stall, a holder without a quorum also queries its linked members, and relays the answers to its standbys through the signer.

| Build, on 9 cores beside other jobs | Longest gap |
| --- | --- |
| neither part | 22.3 s |
| the relay alone | 22.4 s; in a second run the standbys counted a quorum after 16.7 s, too late for the 6 s of comparison |
| both | 12.7 s; 22.2 s in a second run, in which 31 of the 32 leases passed |

The 12.7 s are mostly 1.5 s to detect the stall, about 4 s for a survey with unreachable targets, and the 6 s of comparison.

**Second cause.** The scenario's quorum needs every standby, and in the second run one lease stayed for 22 s. A holder counted each link as a reached member, and an idle link outlasts a partition.
One such link gives a holder of 65 members the quorum of 66, and twice the stall timeout. The logs of that run do not show the count, so this is inferred; the test shows the miscount.
A survey now sends a health request on each link, and queries the members that do not answer like unlinked ones. That delays a holder's survey by up to 1.5 s.

**Rejected.** Doubling the timeout for silence with each pass since the latest batch. It delays a failover that is promised after 1 s. With 99 members on 3 cores, batches stopped with and without it,
and the unchanged build passed no lease for silence during the timeline.

**Not rerun.** With 300 members on a saturated host the scenario had failed `progress`, with no batch for 40 to 65 s.

**Tests.** `signer/remote.StandbyFindsStandbyThatOnlyItsHolderHasLearned`, `node.FirstSurveyQueriesAtRateOfStall`, `node.IdleLinkAcrossPartitionCountsTowardsNoQuorum`.

**Cost.** In each survey of a stall without a quorum, a holder with a standby sends one more query to each linked member.
