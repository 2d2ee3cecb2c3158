# A gateway overtook one that its peers had forgotten

Listed as two known issues by models testing second gateways.

- **How it showed:** a firm's gateway crashed with pending entries, and all peers restarted. The spare then delivered its entries first. It did the same if it heard from no peer that knew the first. After such a restart, a liar could also replay an old draining record, and so hold the entries of a new directory.
- **Cause:** peers held records only in memory, and a gateway took entries after 7 s without their answers. Even `f + 1` answers need not include a peer that has heard of the first gateway.
- **Fix:** peers sync the other members' records to `peer_records` before they list them to their member. A gateway takes entries only once `t − 1` peers, and at least a majority, have listed its record. Two gateways of a firm thus hear from a common peer.
  A gateway that has had those answers and has not reported since needs none at a restart, because any later one waits for it. The file `sole_gateway` records that.
- **A failed attempt:** the first form required the answers after every start. A gateway that crashed during an outage of others then refused entries, which `failed_sync_is_acknowledged_after_restart` showed. Tests: `RestartWithoutPeersTakesEntriesUnlessGatewayHasReported`, `SupersededGatewayThatRestartsWithoutPeersTakesNoEntry`.
- **Rejected:**
  - Taking entries without answers, and holding them. The first gateway may still take entries then, and its restart would rank its older ones last.
  - Asking the firm's node, which signs every record. A failover often replaces it with a standby.
  - `q − 1` answers. With 300 members the common peer would then be honest, but a network with 184 to 200 gateways would take no entry. With `3f + 1` members it would not help.
- **Test:** `gateway.RestartOfAllPeersLetsNoEntryOvertake`, `gateway.GatewayThatReachesTooFewPeersLetsNoEntryOvertake`, `gateway.GatewayWithHalfOfItsPeersTakesNoEntry`, `gateway.PeerAnswersOnlyOnceItHasStoredRecord`, `gateway.ReplayedRecordHoldsNoEntryAfterRestartOfPeers`. Each failed without the fix.
  `RestartedGatewayTakesOverFromStoppedSuccessorThatSealsNeed` had required that a gateway with one of three peers is ready, and now requires its refusal.
- **Cost:** a gateway that is new, was superseded or has reported its stop refuses entries while too few others run, unless it has `--abandon-earlier-gateways`. With 300 members a start needs 183 connections instead of 100, which are opened 20 ms apart. Each new record costs every peer a write, at most four a second.
- **What remains:**
  - A snapshot has `sole_gateway`, and so does a disk that could not delete it. That is [an old disk](backup-keeps-sole-gateway.md), after which the application posts again in order.
  - The common peers may all lie. With 4 members, the first gateway hears from the liar and peer A, and the second from the liar and peer B, while A and B have not met since. Each cannot tell that from one stopped peer, which it must tolerate, so no count of answers helps. Test: `KnownIssueLiarAndPartitionHideEarlierGateway`.
  - Peers keep three reports of a member with a TLS key and three without, so a replay still works once three later addresses have given one of the same kind. Any bound has such a case. A report that covers all earlier gateways would need a new kind of record, and was not attempted. Test: `KnownIssueReplayedRecordHoldsEntriesAfterManyMoves`.
