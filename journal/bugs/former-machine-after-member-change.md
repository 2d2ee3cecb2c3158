# A member change confirms a member's former machine

Found by a model testing removals on real processes. A model of the rules then found two more cases.

**How it showed.** A member moved from machine A to B, two of six members left, and A started again. A was confirmed and voted in B's rounds.
With one liar, `laketon verify` accepted two certificates for one batch. Without a liar, the honest member was accused.

**Cause.** B's witnesses and A's matches overlap only if both are counted in one member set. `Fence.HasMatches` counted only the current set.

| Case | What confirmed A |
| --- | --- |
| A removal | B's witnesses had left, and the smaller quorum needed only the liars and the members that B never reached. |
| A replacement | The joiner had A's nonce from before the move, and B never had to ask it. |
| A joiner with two machines | It is not a member of the outgoing set, so `q` witnesses left one member more unreached than a member's would. |

**Fix.** Matches are counted in every set since the log's last confirmation or floor, and a joiner needs `q + 1` witnesses (`internal/restart/thresholds.go`).
Each set must tolerate the documented `2q - n - 1` liars and old disks of the current one. A marker without a log nonce takes the set of the log's last record.
A joiner's initial records now match any request, because they count only for the sets with that joiner.

**Test.** `guard.FormerMachineIsNotConfirmedAfterMemberChange`. Six of its seven cases failed before; the seventh is the control.

**Cost.** A member that was down at a replacement, at a removal of two, or at an admission that raises `2q - n` cannot complete a bare quorum.
One that was down at any other admission now can. A joiner to four members needs all four as witnesses, or else asks the new set.

Three of 3,000 simulated runs of four members meet that stall while a liar withholds its reply, and fail. Letting the simulator's operator run `recover` there was undone, because it excused stalls after any admission.

**Checks.** `restart.ModelConfirmsOnlyCompleteLogAcrossMemberChanges` drives the real thresholds and records. With `-large` it finds no fork in 864 scenarios and 21,125,643 states.
`sim.MoveSeeds` passed 2,500 seeds at each of 4 to 7 members, with that excuse. Without either threshold it fails within 13 seeds. Its member count is constant, so only the model and the guard's test cover a removal.

**A stall that the fix caused.** A node that starts within twice the time bound of a handover asks the new set again, and then needed matches of the old one's remaining members too.
Three joiners could not take over from three leavers while the fourth member was down. If the outgoing set has confirmed the log, and had not clearly retired at the start,
the matches now count only in the new set. `guard.ConfirmationCountsUnlessItsSetHadRetired` and `cli.MemberReturnsAfterAllItsPeersWereReplaced` cover that.

A model testing the fix found another: the marker named the new set only after the first vote in it, so members that restarted before that counted as absent.
It is now written at the handover (`sim.BareQuorumRestartsBeforeFirstVoteAfterReplacement`).

**Rejected.** The model finds a fork under each of these.

| Rule | Fork |
| --- | --- |
| `n_S - q_S + f_S` matches | An admission that raises `f`, and the joiner with two machines. |
| A joiner copies its peers' records | It copies A's nonce before B runs. |
| The last record's set for every marker | A stale log votes with witnesses, and restarts before its floor. |
| Tolerate only `f` liars and old disks if `2q - n` has grown | It would end the stall after an admission from 4 to 5, but a liar, an old disk and the joiner then confirm A. |
