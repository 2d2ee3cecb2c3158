# A full btrfs volume halted the node

Found by a model testing the storage. The node stayed `halted` with `disk_failure` after the volume had room again.

The vote log is preallocated, but a copy-on-write file system needs space for an overwrite too. Every failed write was permanent.
After `ENOSPC`, `EDQUOT` or a short write, the signer now keeps the record or horizon, and returns `ErrLogFull`. Before any further signature it writes all those blocks again to both copies, and syncs them.

Forgetting the record would be unsafe, because one copy may hold it. Repeating only the sync would be unsafe, because the kernel may have dropped the pages.
Reopening the log would discard what the process knows, and need a new recovery. The cost is that a refused seal may be logged later, as after a timeout.

Tests: `signer.RecordIsCompletedOnceTheDiskHasSpace`, `signer.HorizonThatFoundNoSpacePrecedesTheNextSignature`, `node.NodeResumesOnceItsVoteLogHasSpace`.
