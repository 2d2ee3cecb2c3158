# A primary that was cut off signs again after a failover

Reproduced by a model testing failovers on real processes.

**How it showed.** A member lost its network, and its operator started a standby from the backup, which sealed a batch and lost power.
The primary then reached one peer, sealed the same batch, and the member was accused.

**Cause.** Only a start or a pause began a recovery. A running process kept its confirmed log through any partition, and even announced its nonce again.

**Fix.** After 4 s without a round a node queries all members, and after 8 s without `n - q` replies it begins a recovery (`internal/consensus/recovery/contact.go`).
It does so at once when `q` members have no link, or with a remote signer 8 s later. A remote signer needs new reports for a grant after 7 s without a round, and its node renews the grant after a silence or a pause.
A node that was cut off now needs matches, so `recover` of a lost log makes that member's missing records match.

**Wrong guesses.**

- The plan assumed that peers keep a disconnected link for 12 s, and so refuse the standby for longer than 8 s. They close it after about 2.5 s if the host is unreachable.
  A peer now defers another nonce for 6 s after such a close. The link of a node with a remote signer blocks for 9 s instead of 6 s.
- The plan required `q - 1` replies, which stops every survivor of a stall. A model testing that build found a connected quorum that never resumed: a member had moved while another was down,
  and could no longer announce to it. `q - 1` would exclude liars, but one liar defeats the rule anyway by relaying rounds. `n - q` honest peers already leave another machine too few witnesses.
- The same model got a member with two signers accused twice. In one run an honest peer relayed rounds to the primary, so rounds no longer count while `q` links are gone.
  In the other the first signer's node was down for under 7 s, so peers now defer another nonce for 8 s after a remote signer's link closes.
- A new horizon after every silence voided the open batch of a running leader. Matches show that no other machine has signed, so a node with local keys keeps its horizon (`sim.LeaderSealsOpenBatchAfterLossOfAllLinks`).
- A further model forked the chain with `f` liars in three ways. Relayed rounds kept an isolated node's signer confirmed, so the node now reports its loss of contact (`guard.RelayedRoundsDoNotOutlastLostContact`).
  A grant after 6 s of silence began another 8 s, and a further timeout at the signer did not close that.
  Each first reply postponed the dropping of old matches, and no longer does (`sim.MatchesOfSuccessiveContactsDoNotAddUp`). A match could still be revoked within those 8 s.
- A fixed 8 s stopped all batches at a simulated round trip of 8 s. The limit is now at least three round trips, fewer than another machine needs before it signs.
- At long periods, the budget for requests refused the queries. It now admits one every 2 s.

**Tests.** `sim.DisconnectedMemberRecoversBeforeItSigns`, `sim.SurvivorsOfLongStallRepairRecordOfReturningMember`, `sim.RecoverOfLostDiskSufficesAfterLongStall`,
`consensus.IsolatedHolderRenewsGrantAlthoughRoundsAdvance`, `restart.RemoteSignerBlocksAnotherNonceAfterItsNodeHasEnded`, `guard.GrantAfterSilenceNeedsNewReports`, `restart.UnreachableOwnerBlocksAnotherNonceUntilItMustRecover`.

**Cost.** In a stall, and between rounds that are over 4 s apart, each node sends `n` queries every 4 s. A node that was cut off resumes a round trip later. With a remote signer that takes about two rounds, and it cannot seal the batches that were open then.
A failover to another machine with local keys takes about 9 s instead of 3 s if the first one has vanished without closing its links.
A signer with a new nonce waits until 8 s after its member's previous node has closed its links.

**What remained.** No timeout kept both machines from signing. [Reserved rounds](two-machines-sign-in-one-round.md) do.
