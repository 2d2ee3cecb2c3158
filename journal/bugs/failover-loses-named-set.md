# A failover at every firm lost the named member set

Found by a model testing the core.

- **How it showed:** all holders restarted soon after a header had named a set. The handover then stopped batches for 16 s, until a lease returned.
- **Cause:** a member's nodes shared only the requests submitted to them, and a standby asked for the named set only every 64 periods.
- **Fix:** the page of addresses also holds the named set, which the other nodes verify like a peer's.
- **Test:** `remote.NewHolderGetsNamedSetThatOnlyFormerHolderHad`.
- **Cost:** that page is larger for the rest of such an epoch.
