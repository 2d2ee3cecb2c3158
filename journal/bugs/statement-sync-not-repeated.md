# A failed or interrupted sync of a statement was never repeated

Found by a model testing the durability of statements.

- **How it showed:** one sync failed, or the node was killed before it. A power loss 8 s later dropped half of a conflict, and nobody got a proof.
- **Cause:** a failed sync closed the segment and forgot its entries. A new process did not sync what it restored.
- **Fix:** the entries stay in memory until a sync succeeds, and move to a new segment after each failure. The old copy is then truncated, so that retries displace no durable segment. A start syncs the last segment, and copies its entries if that fails.
- **Rejected:** only syncing again, because the kernel may have marked the pages as clean. A first attempt wrote them again in place, and failed `FailedSyncStartsNewSegment`: one bad file blocked the log.
- **Tests:** `evidencelog.FailedSyncIsRepeatedWithItsWrite`, `LoadSyncsLastSegmentOrRewritesIt`.
- **Cost:** two syncs at each start, and memory for the unsynced part of two segments.
