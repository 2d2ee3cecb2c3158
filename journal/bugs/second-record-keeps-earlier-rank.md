# A gateway ranked before the one that it had superseded

Found by a model testing gateways with real processes.

- **How it showed:** gateway B paused after its first record, while A restarted with pending entries. B then superseded A and took an entry. Once a third gateway had started, that entry overtook A's.
- **Cause:** B signed a second active record with the process id of its first, which holds its rank.
- **Fix:** each active record that displaces another process has a new id, and the gateway asks its peers again.
- **Test:** `gateway.GatewayThatSignsAgainRanksAfterThoseThatItDisplaces`, which failed without the fix.
