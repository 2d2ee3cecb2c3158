# A kill during pruning failed the default export

Found by a model that killed a node as its first segment was deleted. `export --data-dir` exited 1 with `batch 1: not in the archive`; commit 4b3e426 exported the same directory.

**Cause.** Segments are deleted before the checkpoint is written, to free space on a full disk. A reader took every batch in the checkpoint for retained, even if `archive/settings` showed that it had expired.

**Fix.** The checkpoint decides only without settings. A lost segment that has not expired is still reported.

**Test.** `archive.SegmentPrunedAfterLastCheckpointIsNotLost`.
