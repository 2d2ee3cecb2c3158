# Retired keys and copied identities opened gateway links

Found by a model testing the gateway under stress.

- **How it showed:** a retired identity key downloaded new entries 28 batches after its handover. A copy of `identity` did so without end. One call with the node's token took over the firm's gateway, and the node logged nothing.
- **Causes:** a grace of 64 applied batches, even beside a newer record; a handshake that admitted any key that a member ever had; one TLS key for the life of a directory; and no log line for any gateway signature.
- **Fix:** a retired key ends with the member's new record, or after 24 certified batches, also in a handshake. A rotation or a new `identity` creates a TLS key, which revokes a copy. The node logs the signatures of records. The manual has a procedure for each secret.
- **Failed attempt:** a new key at each start. A model testing that found that a former member with a backup from before a restart could no longer reach its peers: `gateway.FormerMemberLearnsOutcomesFromBackupBeforeRestart`.
- **A fault of the fix,** found by a model testing it: peers kept sending a leaked key's record for a future batch as the member's previous one. After the rotation it failed verification, and with it the refresh that the next renewal needs. Such a record is now invalid from the handover on: `peer.FutureRecordOfRetiredKeyDoesNotBlockRefresh`.
- **Test:** `peer.RetiredKeyOpensNoLinkAfter24Batches`, `gateway.NewIdentityAndRotationRevokeCopyOfIdentity`, `api.OnlySignatureOfGatewayRecordIsLogged`.
- **Cost:** at a rotation, a gateway's connections are closed even if they are in use.
