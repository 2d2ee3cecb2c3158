# A restored backup revived a revoked TLS key

Found by a model following the manual's procedures.

- **How it showed:** after `identity` had been deleted to revoke its key, the restore of an earlier backup made the gateway sign a new record for that key.
- **Cause:** a start kept the stored key unless the member had rotated or moved.
- **Fix:** a start first asks the peers, and replaces its key if they have a later record with another one. The manual also says to delete the file in earlier backups, because no peer may answer.
- **Rejected:** a new key at each start. A former member cannot sign, and needs the key in its backup.
- **Test:** `gateway.RestoredBackupDoesNotReviveRevokedKey`.
- **Cost:** the first record of a start waits for `f + 1` peers, at most 4 periods.
