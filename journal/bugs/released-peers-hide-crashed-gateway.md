# Peers of the earlier release hid a crashed gateway

Found by a model testing gateways with real processes.

- **How it showed:** the other firms' gateways still ran a5c6ce3f. An upgraded firm's gateway was killed with pending entries, and its spare overtook them without any flag.
- **Cause:** a gateway of a5c6ce3f answers the request for a member's records with an empty list, which counted as an answer. It also drops the earlier record as soon as the handshake shows a later one.
- **Fix:** an empty answer counts only with `sole_gateway` or the flag, or if a peer has just accepted the record under which the directory last took entries. Those peers refuse that record if it is superseded. Upgrades and restarts thus go on one at a time.
- **A failed attempt:** it first counted for every used directory. A model testing that fix started one without peers, or without its `identity`, so that they saw only its new record.
- **Test:** `gateway.OnlyUsedDirectoryTrustsPeersOfEarlierRelease` and `gateway.PeersOfEarlierReleaseCountOnlyIfTheySawFormerRecord`, which failed without the fix.
- **What remains:** a model testing that showed a needless refusal after a start that has ended before enough peers answered. The directory does not store whether peers had accepted the former record before that start; storing it was not attempted. Test: `KnownIssueInterruptedStartAmongEarlierPeersRefusesEntries`.
- **A gap,** found by a model testing that: empty answers also counted at every first start of a directory of a5c6ce3f, so a superseded one overtook 10 of 10 entries if it reached no peer within 4 periods. Only removing that exception would have left the active directory refusing entries after the same start.
  Such a directory now signs no record until enough peers have accepted its stored one, which tells the two apart however late they answer. Tests: `ReleasedSpareAmongEarlierPeersLetsNoEntryOvertake` and `ReleasedDirectoryNeedsNoOptionAfterStartsWithoutPeers`, which failed without the fix.
  It does not wait if its address has changed or its key is retired. Peers cannot use its record then, and gateways that had all moved would wait for each other. Test: `AllReleasedDirectoriesStartTogether`.
  Peers of a5c6ce3f keep records only in memory. If all restart while a gateway is down, they are like peers that have lost their disks.
- **Cost:** an empty or superseded directory, or one that starts without peers after a clean stop, needs `--abandon-earlier-gateways` until enough peers are upgraded. So does a directory of a5c6ce3f that is superseded, has missed a rotation, or has moved and reaches no peer in time.
