# A full disk was never pruned

Found by a model testing storage faults. On a full disk, setting `retained_batch_count` deleted nothing, and the node stayed in `vote_log_full`.

**Cause.** Only a checkpoint deleted expired segments, and the failed write before it was retried without end.

**Fix.** Each failed write of the archive deletes them before its retry. It costs nothing on a healthy disk.

**Test.** `node.FullDiskDeletesExpiredSegments`.
