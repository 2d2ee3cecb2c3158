# A primary that was cut off signs again after a failover

Reproduced by a model testing failovers on real processes.

**How it showed.** A member lost its network, and its operator started a standby from the backup, which sealed a batch and lost power.
The primary then reached one peer, sealed the same batch, and the member was accused.

**Cause.** Only a start or a pause began a recovery. A running process kept its confirmed log through any partition, and even announced its nonce again.

**Fix.** After 4 s without a round a node queries all members, and after 8 s without `q - 1` replies it begins a recovery (`internal/consensus/recovery/contact.go`).
It does so at once when `q` members have no link. A remote signer needs new reports for a grant after 7 s without a round, and its node renews the grant after a silence or a pause.
The survivors of a long stall now need matches, so `recover` of a lost log makes that member's missing records match.

**Wrong guesses.**

- The plan assumed that peers keep a disconnected link for 12 s, and so refuse the standby for longer than 8 s. They close it after about 2.5 s if the host is unreachable.
  A peer now defers another nonce for 6 s after such a close. The link of a node with a remote signer blocks for 9 s instead of 6 s.
- A fixed 8 s stopped all batches at a simulated round trip of 8 s. The limit is now at least three round trips, fewer than another machine needs before it signs.
- At long periods, the budget for requests refused the queries. It now admits one every 2 s.

**Tests.** `sim.DisconnectedMemberRecoversBeforeItSigns`, `sim.RecoverOfLostDiskSufficesAfterLongStall`, `guard.GrantAfterSilenceNeedsNewReports`, `restart.UnreachableOwnerBlocksAnotherNonceUntilItMustRecover`.

**Cost.** In a stall, and between rounds that are over 4 s apart, each node sends `n` queries every 4 s. Resuming after 8 s costs about two rounds, and a leader cannot seal the batches that were open then.
A failover to another machine with local keys takes about 9 s instead of 3 s if the first one has vanished without closing its links.

**What remains.** Both machines can sign while a liar relays rounds to the disconnected one, or for 8 s if only the peers' ends of its links are reset.
