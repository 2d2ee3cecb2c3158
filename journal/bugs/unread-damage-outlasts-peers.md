# Damage to an unread batch was found after the peers had pruned it

Found by a model reviewing the repair of batches.

- **Cause:** only a client's or a peer's read checked an older batch. A gateway with a longer retention than its peers then had nobody to repair it from.
- **Fix:** it reads three retained batches in turn for each certificate, and each batch again shortly before the default retention ends.
- **What no check can do:** repair damage that occurs after the peers have pruned the batch. That is now reported within half of the retention, while a backup probably exists.
- **Test:** `gateway.UnreadDamagedBatchIsRepairedBeforePeersPruneIt`, formerly an expected failure.
- **Cost:** reads of four times the stream's rate, about 14 MB/s at 15,000 entries of 200 bytes a second, by calculation.
