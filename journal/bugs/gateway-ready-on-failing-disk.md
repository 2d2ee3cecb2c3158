# A gateway was ready while it refused every entry

Found by a model reviewing the gateway's readiness.

- **How it showed:** with failing or stalled syncs of `pending/` alone, each POST got 503, and `/readyz` answered 200.
- **Cause:** readiness looked only at the node and the stream.
- **Fix:** the state is `catching-up`, with the disk's error, from a failed write or one of 10 s until a write succeeds. A load balancer then sends no POST, so the gateway repeats a write of the failed size each second, and truncates it again. A POST still reaches the queue, and gets `overloaded` as documented.
- **Rejected:** a probe of a few bytes, which fits in the last block of a full disk.
- **Test:** `gateway.GatewayIsNotReadyWhileDiskOfQueueFails`, `gateway.GatewayIsNotReadyWhileDiskOfQueueStalls`.
- **Cost:** one failed write makes the gateway not ready for up to a second.
