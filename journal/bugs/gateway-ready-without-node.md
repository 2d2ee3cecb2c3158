# A gateway was ready without its node

Found by a model testing gateways.

- **How it showed:** 100 batches behind its unreachable node, or with a token that the node refused, a gateway reported `ready` and acknowledged entries that stayed pending. No alert fired.
- **Cause:** the lag was measured against the last certificate that the gateway itself had received, and failed signatures counted for nothing.
- **Fix:** `ready` needs a certificate within 40 periods, a signature since the start, and no 40 periods of only failed signatures. `/readyz` and the status give the reason. `LaketonGatewayEntriesDelayed` compares the final entries with those acknowledged a minute earlier.
- **Not counted:** void batches and `seal-too-late`, which depend on other firms. Nor a failing queue disk: only a POST can show that it works again, and it has its own alert.
- **Test:** `gateway.GatewayWithoutCertificatesIsNotReady`, `gateway.GatewayIsNotReadyWhileItsNodeRefusesSignatures`, `gateway.GatewayStaysReadyWhileAllBatchesAreVoid`.
- **Cost:** a stall of consensus over 20 s refuses entries. Those of the first 20 s of a fault are acknowledged, and wait for its end.
