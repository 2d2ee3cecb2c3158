# A restored node keeps a forged history

Found by a model testing restores. Open: `consensus.KnownIssueRestoredNodeKeepsForgedHistory`.

Holders of retired keys led a node with an empty data directory through a [replayed rotation](bug-redated-handover.md) into the genuine set 1.
It voted there and was ready, but served their handover and 58 forged batches, and lacked 28 genuine ones.

**Cause.** `member.set` holds only a number, a node trusts its first valid handovers, and a jump to a later batch of the same set does not compare histories.

No fix was built. A hash of the handover in `member.set` would let the node refuse the forged one, but not the batches before it. Replacing a stored handover and its
batches needs the same care as [at an observer](bug-forged-replacement-handover.md). Copying `handovers.log` from a trusted node before the start avoids the forged handover.
