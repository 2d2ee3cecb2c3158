# An unreadable archive sector was never repaired

Found by a model testing disk faults.

**Symptom.** Its batches stayed missing, and a bad sector in a checkpoint stopped the votes.

**Cause.** The kernel reads a page before a partial write, so each repair failed with EIO. EIO in `unverified` or `identity` ended the start.

**Fix.** After EIO each unreadable page is overwritten whole, and the write is repeated. An unreadable `unverified` marks every batch, and a valid checkpoint stands in for an unreadable `identity`.

**Test.** `archive.WriteReplacesUnreadablePage`, `archive.OpenWithUnreadableFile`.

**Cost.** None.
