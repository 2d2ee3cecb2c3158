# A node denied a batch that it had delivered

Found by models testing restarts, and in recorded histories.

**Symptom.** With `allow_stale=true`, a node answered 404 for a batch that it had served before a kill or a restore. Without it, a node with a full disk served the handover at
batch 48, and then an older batch as the latest.

**Cause.** `allow_stale` overrode "catching up" as well as "stale". And handovers are served from the trust store, which is ahead of the feed.

**Fix.** `mayAnswer` is the one test for every statement about the present. It now also requires that the process has caught up once, and that the feed has reached the last handover.

**Rejected.** Refusing whenever the node is catching up: a node that was current before a pause or partition lacks nothing that it delivered, and an outage is what the parameter is for.
Trusting the restart marker: it covers the vote log, not `data/`.

**Tests.** `node.TestRestoredNodeDoesNotDenyDeliveredBatchToStaleReader`, `api.TestNeverDenyBatchOfServedHandover`.

**Cost.** A node that starts during an outage, and a standby that never held the lease, refuse `latest` even with `allow_stale`. They serve each batch by its number.
