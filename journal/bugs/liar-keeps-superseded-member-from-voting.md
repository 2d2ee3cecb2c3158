# A liar keeps a member with a superseded ballot from voting (open)

Found by a model that traced seed 806186 of `TestSeeds`, which failed at 26c1d5de with 27 members, 8 liars and 15% loss. It has been shown only in the simulator. That seed passes at e28eb862 by its schedule alone: the directed test shows the bug there too.

**How it showed.** The oracle reported that batch 6 did not go to the lowest honest ticket. That ticket was member 8's, which never announced it.
The member was past its horizon, reported `no_quorum`, and had no [reservations](../../docs/concepts/how-it-works.md#reserved-rounds), so it could sign no ticket.

**Cause in that seed.** Liars that overstate rivals had made the member's earlier boot request ballot 917505, which reached 10 honest peers. After a power loss in a stalled cluster, a later boot
chose the same ballot. Its second request had 917506, but the `q`-th highest among its witnesses was still 917505. The reservations of those 10 peers did not count under it, and the others were too few.
The member recovered again 8 s after it had passed its horizon, took a higher ballot and voted, 15 s after its first horizon.

**The open bug.** That second recovery fences only if it lacks `q - 1` matches. A liar can report a match and reserve nothing. The log is then confirmed with its old ballot every 8 s, and never votes,
because only a log whose round is reserved asks for a higher ballot. That needs `n - q - f + 1` honest peers with a rival's ballot, 2 of 6 or of 300 members, so a fencing request must have reached only some peers.
Batches go on while the others are a quorum. A start without a marker ends it.

**Why it is not fixed.** These were considered, and none was built:

| Rule | Objection |
| --- | --- |
| Drop the witnesses below a ballot that a peer has rejected. | The peers with the rival's ballot need not be among the witnesses. It would only narrow the case of the seed. |
| Count a match only with a reservation. | The liar reserves the rounds up to the horizon, and no more. |
| Raise the ballot without a reserved round. | The raise is safe only because the old ballot has reserved all the rivals' rounds. |
| Ignore matches in the recovery after a lapse. | It needs `q` witnesses, so a bare quorum that now resumes would wait. A fallback to matches would change the ballot twice, which the exhaustive model does not cover. |

**The oracle.** The promise concerns the lowest *announced* ticket. The oracle also demands that of each honest member which can vote, and took `no_quorum` for that.
It now omits an unannounced ticket if its member reported `no_quorum` during that election, before its first prepare vote after a recovery.
It still judges all other tickets of that election, and a member that has voted and then loses its reservations.

**Tests.** In `internal/lab/sim`, `KnownIssueLiarKeepsSupersededMemberFromVoting` shows the bug after an abandoned move. `OracleExcusesOnlyTicketsOfResumingMember` and `SeedWithUnreservedTicketHolderPasses` fail with the earlier oracle.
