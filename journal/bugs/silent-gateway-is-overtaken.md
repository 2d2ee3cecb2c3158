# A second gateway overtook the entries of a silent first one

Listed as a known issue without a fix. A model testing second gateways then showed it without any fault of a gateway.

- **How it showed:** a new gateway gave up a predecessor that was down or cut off after 7 s. It gave up a draining one after a signer's outage of 40 s, which overtook 488 of 600 entries, or after one of 16 s across a rotation.
- **Cause:** timeouts decided that the earlier gateway's entries were lost. The argument that no fix exists had assumed that the gateway must decide that alone.
- **Fix:** silence decides nothing. The later gateway refuses entries, names the earlier one, and continues once that reports or the firm passes `--abandon-earlier-gateways`. It stores whom it waits for, so a restart of all peers changes nothing. A gateway without pending entries announces that before it stops.
- **Rejected:** acknowledging entries and holding them. A restart of the first gateway would then rank its older entries after them, and a gateway that is cut off still takes entries for 20 s.
- **A failed attempt:** a gateway that was superseded while it awaited its predecessor first reported pending entries on that one's behalf. Its successor then took entries, and sent them once the middle gateway had restarted. One of 50 random histories showed it. The middle gateway now has a role of its own, which is no report.
- **Three further faults,** found by models testing second gateways and upgrades:
  - After a takeover, one refused signature made a gateway take its own former record for that of a later gateway. Test: `GatewayIsNotSupersededByItsOwnTakeover`.
  - Peers kept three secondary records by process, so the restarts of one gateway displaced another's. They now keep one for each address. Test: `RestartsOfThirdSupersededGatewayKeepOrder`.
  - A superseded gateway of a5c6ce3f has only an active record on its disk, and restarted as the latest gateway. A start now asks the peers first. Test: `SupersededGatewayWithActiveRecordOnItsDiskKeepsItsRank`.
  - A draining gateway lost its rank with its `identity`, and found no peer after a restart without `bootstrap_addresses`. The rank is now stored twice, and it asks its successor. Test: `DrainingGatewayKeepsItsRankWithoutIdentityOrBootstrapAddresses`.
- **Faults of the first form of this fix,** found by a model testing it:
  - A restart after a takeover knew no active record, and panicked at every start. Test: `GatewayRestartsAfterTakeoverFromCrashedSuccessor`.
  - Only the abandoning directory knew of the abandonment, and nobody reported for the former address of a moved one, so later gateways waited without end. Both now sign a report for that address. Tests: `AbandonmentAndWaitOutlastDiskOfSuccessor`, `MovedDrainingGatewayKeepsItsRank`.
  - Peers forgot the predecessor at the successor's second start, so one with an empty disk overtook it. They keep it until it has reported.
  - A retired key could invent a predecessor of a running gateway. The renewal at a rotation now settles all earlier records. Test: `RecordsOfRetiredKeyStopNoGateway`.
  - After a takeover, a gateway reported although the successor that it had displaced had not, and a slow start kept a rank from before another gateway's. Tests: `ThirdGatewayWaitsForOneThatCrashedBeforeTakeover`, `GatewayThatSignsLateIsAwaitedAtNextFailover`.
  - A gateway that was stopped just after it had signed that it was drained had no connection, and announced nothing. It now dials its peers, until one lists the report. Test: `GatewayThatIsStoppedAtItsLastEntryReleasesSuccessor`.
  - The report of a waiting gateway's stop did not say whom it awaited, so two spares released each other. Reports of stops displaced a draining record. Tests: `StoppedSparesDoNotReleaseEachOther`, `ReportsOfStopsDoNotDisplaceDrainingRecord`.
  - That report then named a process id, which a restart of the awaited gateway replaces. Its rank now matches too. Test: `CanceledFailoverNeedsNoOption`.
  - The record with which a cut-off gateway asks its peers after a rotation said that it had drained. Test: `GatewayThatIsCutOffAtRotationReportsNoDrain`.
  - A moved directory did not report for its former address if its record was active, or after a restart. Test: `MovedDirectoryOfCrashedGatewayReleasesSuccessor`.
  - A waiting successor did not report its stop, and peers passed on a stop for only 32 batches. Tests: `CanceledFailoverNeedsNoOption`, `ReportOfStopOutlastsRestartsOfPeers`.
- **Test:** `gateway.NoEntryOvertakesThoseOfUnreachableGateway`, `gateway.SuccessorWaitsForStoppedDrainingGateway`, `gateway.SigningOutageAcrossRotationKeepsOrder`, `gateway.RandomRestartsAndPartitionsOfOneFirmsGatewaysKeepOrder`.
  The test of a superseded gateway with a full disk required the overtaking. `gateway.SuccessorWaitsForGatewayWithFullDiskUntilItIsAbandoned` replaces it.
- **Cost:** a failover to another address needs the flag, also if the crashed gateway had nothing pending. So does a kill within a batch of a drain's end, unless that gateway starts again. A start without peers takes 2 s longer.
- **What remains:** [a later fix](peers-forget-earlier-gateway.md) covers gateways that peers forgot, replayed records and a start without peers.
