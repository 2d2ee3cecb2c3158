# A removed firm's superseded gateway never learned its outcomes

Found by a model testing second gateways, and listed as a known issue.

- **How it showed:** a superseded gateway was down while its firm was removed. After its return its entries stayed `undecided`. So did those of a crashed gateway whose spare had started.
- **Cause:** peers accept such a gateway only under a secondary record of the last 32 batches, which a former member cannot sign.
- **Fix:** it reads the batches from its firm's active gateway. That admits an earlier gateway of its own firm after the removal, for reads only, if that has neither drained nor been abandoned.
- **Rejected:** letting peers accept the expired record, which would revive each one that a leaked token has signed. Having the active gateway renew it, which fails if the firm's node is down, the likeliest reason for a removal.
- **Test:** `gateway.SupersededGatewayOfRemovedFirmLearnsOutcomesUnlessAbandoned`, which failed without the fix.
- **What remains:** the handshake refuses a record under a retired key, so a gateway that was down across a rotation stays undecided. A model testing the fix showed that. Admitting it would let retired keys read the stream. Test: `KnownIssueEarlierGatewayOfRemovedFirmStaysUndecidedAfterRotation`.
- **Cost:** the active gateway must run meanwhile. One that has never stopped waiting also serves a leaked key of its firm from before its own start, up to the handover.
