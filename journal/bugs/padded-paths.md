# One source denied receipts to every observer behind another

Found by a model testing observers.

**Symptom.** A valid answer with six paths won the race, and the second observer refused the result as too long.

**Cause.** The first valid answer completed every request.

**Fix.** For a tree with another observer's root, an answer of over four paths is used only once the other sources have answered, or after half the stamp timeout.

**Test.** `observer.PaddedPathsDoNotDenyChainedReceipts`. Its first version retried against a cluster, and passed without the fix.

**Cost.** Such a tree waits up to 1.3 s at the default period if the remaining sources are silent.
