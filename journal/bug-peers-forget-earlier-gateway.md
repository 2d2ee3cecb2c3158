# A gateway overtook one that its peers had forgotten

Listed as two known issues by models testing second gateways.

- **How it showed:** a firm's gateway crashed with pending entries, and all peers restarted. The spare then delivered its entries first. It did the same if it heard from no peer that knew the first. After such a restart, a liar could also replay an old draining record, and so hold the entries of a new directory.
- **Cause:** peers held records only in memory, and a gateway took entries after 7 s without their answers. Even `f + 1` answers need not include a peer that has heard of the first gateway.
- **Fix:** peers sync the other members' records to `peer_records` before they list them to their member. A gateway takes entries only once `t − 1` peers, and at least a majority, have listed its record. Two gateways of a firm thus hear from a common peer. An empty answer counts too, because peers of a5c6ce3f give no other, so the guarantee starts once they are upgraded.
- **Rejected:**
  - Taking entries without answers, and holding them. The first gateway may still take entries then, and its restart would rank its older ones last.
  - Asking the firm's node, which signs every record. A failover often replaces it with a standby.
  - `q − 1` answers. With 300 members the common peer would then be honest, but a network with 184 to 200 gateways would take no entry. With `3f + 1` members it would not help.
- **Test:** `gateway.RestartOfAllPeersLetsNoEntryOvertake`, `gateway.GatewayThatReachesTooFewPeersLetsNoEntryOvertake`, `gateway.GatewayWithHalfOfItsPeersTakesNoEntry`, `gateway.PeerAnswersOnlyOnceItHasStoredRecord`, `gateway.ReplayedRecordHoldsNoEntryAfterRestartOfPeers`. Each failed without the fix.
  `RestartedGatewayTakesOverFromStoppedSuccessorThatSealsNeed` had required that a gateway with one of three peers is ready, and now requires its refusal.
- **Cost:** a gateway that starts while too few others run refuses entries, unless it has `--abandon-earlier-gateways`. With 300 members a start needs 183 connections instead of 100, which are opened 20 ms apart. Each new record costs every peer a write, at most four a second.
- **What remains:**
  - The common peers may all lie. With 4 members, the first gateway hears from the liar and peer A, and the second from the liar and peer B, while A and B have not met since. Each cannot tell that from one stopped peer, which it must tolerate, so no count of answers helps. Test: `KnownIssueLiarAndPartitionHideEarlierGateway`.
  - Peers keep three reports of a member, so a replay still works once three later addresses have reported. Any bound has such a case. A report that covers all earlier gateways would need a new kind of record, and was not attempted. Test: `KnownIssueReplayedRecordHoldsEntriesAfterManyMoves`.
