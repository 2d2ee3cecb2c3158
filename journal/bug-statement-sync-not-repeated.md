# A failed or interrupted sync of a statement was never repeated

Found by a model testing the durability of statements.

- **How it showed:** one sync failed, or the node was killed before it. A power loss 8 s later dropped half of a conflict, and nobody got a proof.
- **Cause:** a failed sync closed the segment and forgot its entries. A new process did not sync what it restored.
- **Fix:** the entries stay in memory until a sync succeeds, and are written again at the same offset. A start syncs the last segment, and copies its entries if that fails.
- **Rejected:** only syncing again, because the kernel may have marked the pages as clean. A new segment for each retry, because the copies would displace durable segments.
- **Tests:** `evidencelog.FailedSyncIsRepeatedWithItsWrite`, `LoadSyncsLastSegmentOrRewritesIt`.
- **Cost:** two syncs at each start, and memory for the unsynced part of two segments.
