# A queue that was lost together with its bounds opened as empty

Found by a model reviewing the detection of lost entries.

- **How it showed:** with `pending/` and `acknowledged_serials` deleted before any entry was final, a gateway started without a word. So it did if only the last segments were lost with the bounds.
- **Cause:** without the bounds, only the key log showed that `pending/` had ever had a record, and it looks like that of a new directory until a second batch has delivered entries.
- **Fix:** `last_pending_segment` names the last segment, and is synced before the first acknowledgement in each. The message then says that the number of missing entries is unknown.
- **Rejected:** taking any other file of `data_dir` as a sign of use. A firm that has never posted would get a false report after damage to the bounds alone.
- **Test:** `queue.LossOfBoundsWithLastSegmentIsReportedBeforeAnyDelivery`.
- **Cost:** one sync for each 16 MiB of entries.
