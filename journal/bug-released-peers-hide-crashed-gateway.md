# Peers of the earlier release hid a crashed gateway

Found by a model testing gateways with real processes.

- **How it showed:** the other firms' gateways still ran a5c6ce3f. An upgraded firm's gateway was killed with pending entries, and its spare overtook them without any flag.
- **Cause:** a gateway of a5c6ce3f answers the request for a member's records with an empty list, which counted as an answer. It also drops the earlier record as soon as the handshake shows a later one.
- **Fix:** an empty answer counts only at the first start of a directory of a5c6ce3f, with `sole_gateway` or the flag, or if a peer has just accepted the record under which the directory last took entries. Those peers refuse that record if it is superseded. Upgrades and restarts thus go on one at a time.
- **A failed attempt:** it first counted for every used directory. A model testing that fix started one without peers, or without its `identity`, so that they saw only its new record.
- **Test:** `gateway.OnlyUsedDirectoryTrustsPeersOfEarlierRelease` and `gateway.PeersOfEarlierReleaseCountOnlyIfTheySawFormerRecord`, which failed without the fix.
- **What remains:** a model testing that showed a needless refusal after a start that has ended before enough peers answered. The directory does not store whether peers had accepted the former record before that start; storing it was not attempted. Test: `KnownIssueInterruptedStartAmongEarlierPeersRefusesEntries`.
  The exception for a directory of a5c6ce3f also lets a superseded one overtake, if its first upgraded start reaches no peer in time. It has the inputs of the active directory's first start. Refusing both would end the upgrade one at a time for a gateway without `bootstrap_addresses`. Test: `KnownIssueReleasedSpareAmongEarlierPeersOvertakes`.
- **Cost:** an empty or superseded directory, or one that starts without peers after a clean stop, needs `--abandon-earlier-gateways` until enough peers are upgraded.
