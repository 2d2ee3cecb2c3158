# A removed firm's gateway served a revoked key of its firm

Found by a model reading the exception for a removed firm's earlier gateways, and reproduced with gateways on a fake chain.

- **How it showed:** a draining gateway's directory was replaced by an empty one, which revokes its TLS key. The new gateway waited for a crashed one until the firm was removed. It then served the stream, up to the handover, to the former directory.
- **Cause:** it served each key with a draining record that it had not settled, and a waiting gateway settles none.
- **Fix:** it refuses a key whose address has a later record with another key.
- **Test:** `gateway.GatewayOfRemovedFirmRefusesRevokedKey`, which failed without the fix.
- **Cost:** the entries of such a directory stay `undecided`, as the manual says for a replaced `identity`.
