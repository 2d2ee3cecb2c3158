# Standbys that restarted in a stall never found each other

Found by a model testing the remote signer.

- **How it showed:** two holders were partitioned, and their standbys restarted. Neither got its lease, although together they completed a quorum.
- **Cause:** each held the other's address only in memory, and only the partitioned holders could name it.
- **Fix:** a node stores the addresses in `node-addresses.json`.
- **Test:** `signer/remote.RestartedStandbysFindEachOther`.
- **Cost:** one file replacement after a survey that has changed them.
- **Limit:** standbys that have never learned each other's addresses still need `bootstrap_addresses`.
