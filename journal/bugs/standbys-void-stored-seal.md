# After a power loss, standbys voided a seal that all voting nodes had stored

Found by a model testing the core.

- **How it showed:** all machines lost power within 200 ms of a seal. The signers and standbys started first, and recorded the batch as void.
- **Cause:** seals reach a standby through a page that the signer held only in memory.
- **Fix:** the signer stores the holder's page of seals in `signer.seals`, and publishes it again at its start. It writes while the node writes its own `seals.log`, so a signer with a slower disk can still miss the newest seal by that difference.
- **Rejected:** waiting for the former holder, which may never return.
- **Test:** `remote.SealOfFormerHolderIsRecordedAfterRestartOfSigners`.
- **Cost:** one more sync for each sealed batch on the signer's disk, outside the path of a vote.
