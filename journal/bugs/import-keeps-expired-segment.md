# `import` kept an expired segment

Found by a model testing pruning. An import moved the start of retention past a partly filled segment and reported a complete archive. `export --data-dir` then exited 1 at that segment's gap.

**Cause.** Only a running node's or observer's checkpoint pruned, and a read-only archive starts at its lowest segment.

**Fix.** A complete import deletes the expired segments, after it has cached the history tree that covers them. A failed import deletes nothing.

**Test.** `observer.ImportRemovesExpiredSegmentWithGap`.

**Cost.** None: the node's next checkpoint would delete the same segments.
