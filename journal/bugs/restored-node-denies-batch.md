# Restored nodes denied a batch that they had delivered

Found by a model testing client histories. Two of four members restored `data/` from before a handover, and a third had been
down since. They answered 404 for batch 182, and called batch 8 the latest.

**Cause.** The start dropped the vote log's certificates of an unknown member set. Its first checkpoint then released them,
which could also lose batches.

**Fix.** The engine keeps those chains and applies them once the handovers arrive, before any chain of a peer.
Until then it is not current and takes no checkpoint. An archived batch of an unknown set answers 503; it was 500.
Members with empty disks hold no certificate at all, so the rule for a lost vote log covers them.

**Tests.** `sim.VoteLogOfUnknownSetKeepsMemberCatchingUp`, `api.ArchivedBatchOfUnknownSetIsUnavailable`.

**Cost.** Such a node answers 503 until it reaches a peer with the handovers.
