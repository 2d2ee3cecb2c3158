# A rotation let the older of two gateways supersede the later one

Found by a model testing the gateway.

- **How it showed:** a gateway was cut off from its peers, a second one replaced it, and the firm rotated its keys. After the heal the one in use was `superseded`.
- **Cause:** both renewed their active records, and the later signature won.
- **Fix:** the renewal waits until `f + 1` peers have listed the member's records. Until then the gateway calls them under a secondary record, and peers keep dialing an expired record's address.
- **Rejected:** waiting for a quorum, which is more than the gateways that progress needs; and ranking by the start, which a stolen token could set beyond any restart.
- **Test:** `gateway.RotationDoesNotReactivateGatewayThatWasCutOff`.
- **Cost:** one request to each peer at a rotation.
