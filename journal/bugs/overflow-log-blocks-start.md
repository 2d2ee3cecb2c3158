# The first start after an upgrade failed on a full disk

Found by a model testing the overflow log.

- **Symptom.** On a full XFS disk, the first start after commit 4b3e426 exited with status 2.
- **Cause.** The start tolerated a failed allocation of `overflow.log`, but XFS refuses even the empty file.
- **Fix.** After `ENOSPC` or `EDQUOT`, each later write repeats the creation.
- **Test.** `overflowlog.FileCreationIsDeferredOnFullDisk`.
- **Cost.** None. As with an unallocated file, the node delivers no new batch until the disk has space.
