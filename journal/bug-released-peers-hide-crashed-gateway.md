# Peers of the earlier release hid a crashed gateway

Found by a model testing gateways with real processes.

- **How it showed:** the other firms' gateways still ran a5c6ce3f. An upgraded firm's gateway was killed with pending entries, and its spare overtook them without any flag.
- **Cause:** a gateway of a5c6ce3f answers the request for a member's records with an empty list, which counted as an answer. It also drops the earlier record as soon as the handshake shows a later one.
- **Fix:** an empty answer counts only for a directory that has been active before, which those peers refuse with the later record if it is superseded. Upgrades and restarts thus go on one at a time.
- **Test:** `gateway.OnlyUsedDirectoryTrustsPeersOfEarlierRelease`, which failed without the fix.
- **Cost:** an empty directory needs `--abandon-earlier-gateways` until enough peers are upgraded.
