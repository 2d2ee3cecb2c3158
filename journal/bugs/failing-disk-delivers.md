# A node with a failed disk delivered batches that it had not stored

Found by a model testing the operator's procedures.

- **Symptom.** After its file system shut down at batch 5, a node delivered up to batch 44. Its export ended at batch 5.
- **Cause.** Only a full disk needed the overflow log. After any other error or a late sync, a later certificate sufficed.
- **Fix.** Every delivery follows a sync of the archive or of the overflow log.
- **Tests.** `signer/remote.FailingDiskNodeStoresEachDeliveredBatch`, `node.BlockedDiskDeliversNoUnsyncedBatch`.
- **Cost.** A node whose whole data disk blocks or fails answers 503 about the present. The lab's disk faults omit the overflow log, so its scenarios do not show that.
