# An incomplete import deleted expired segments

Found by a model testing `import` from a pruned source. It exited 1 for an incomplete history tree, but had deleted the expired segments.

**Cause.** The errors about the history tree and the open batches were joined to the result only after pruning.

**Fix.** Either error skips the pruning.

**Test.** `observer.ImportWithIncompleteHistoryTreeKeepsExpiredSegment`.
