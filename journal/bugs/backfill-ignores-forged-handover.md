# The back-fill ignored proof of a forged handover

Found by a model testing restores. A node that had followed a [forged handover](forged-history-kept.md) into the genuine member set voted there, and served the forged batches indefinitely.

**Cause.** The genuine batches after the forged handover were outside their member set's term. The back-fill dropped them as forgeries, although a stored batch descended from them.

**Fix.** If hashes link a stored batch inside its term to a valid certificate outside its term, the back-fill reports a fork. The node halts and serves no certificate, also after a restart.
Retired keys cannot cause this at a node with only genuine batches and handovers, because they cannot supply the hash link.

**What remains.** The node serves the forgery until its back-fill reaches the genuine handover, which pruning can prevent. [Handover digests](first-handover-wins.md) now stop that without the back-fill.
Requiring that link before a jump (reasoned, not built) would stop honest nodes whose peers have pruned it.

**Test.** `replica.BackfillReportsHandoverOutsideStoredChain`.

**Cost.** One term check for each refetched batch. The halted node counts as one reporter of a fork of retired keys, so `f` liars that repeat its report can halt the others, as after any such fork.
