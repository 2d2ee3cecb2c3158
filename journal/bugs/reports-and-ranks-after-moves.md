# Faults of reports and ranks after moves and takeovers

A model testing gateways named the first two from reading, and saw the third once with real processes. Tests then reproduced the first two, and the likely cause of the third.

- **A report covered a later gateway.** A moved directory was cut off, and reported for its former address after another gateway had started there. When that one crashed, its spare overtook its entries. The report now names the process that it covers. Test: `gateway.ReportForFormerAddressDoesNotCoverLaterGatewayThere`.
- **A takeover erased the second copy of the rank.** A draining gateway that had taken over and then lost its `identity` ranked last, so its successor's entries overtook its own. It now keeps the successor's record until it has drained. Test: `gateway.GatewayKeepsItsRankWithoutIdentityAfterTakeover`.
- **A report found no room.** Three secondary records with pending entries made peers drop the report for a former address, so three running gateways waited for it without end. Reports without a TLS key now have three slots of their own. Test: `gateway.DrainingRecordsDoNotDisplaceReport`.

A model testing the stored records then showed the first fault with a stopped spare, and two needless waits after clean moves:

- **A peer that had missed a report kept its predecessor for good,** and listed it after the others had evicted that report. Reports of former addresses now spread also once they have expired. Test: `gateway.CleanMovesNeedNoOptionAfterOutageOfPeer`.
- **The last predecessor outlived its report,** and so counted as unreported again. Both now leave together. Test: `gateway.EvictedReportRevivesNoPredecessor`.

A model testing those repairs found two more:

- **An abandonment named an outdated process** of the address, and so did not cover the crashed one. It now names the latest. Test: `gateway.AbandonmentCoversLatestProcessOfAddress`.
- **The outdated record of a gateway that was active again kept its slot,** so a fourth gateway could not report. Such a record is now evicted like one without entries. Test: `gateway.DrainingRecordsDoNotDisplaceReport`.

Each test failed without its fix.
