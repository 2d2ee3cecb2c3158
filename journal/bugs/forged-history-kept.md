# A restored node kept a forged history

Found by a model testing restores.

Holders of retired keys led a node with an empty data directory through a [replayed rotation](redated-handover.md) into the genuine set 1.
It voted there and was ready, but served their handover and 58 forged batches, and lacked 28 genuine ones.

**Cause.** `member.set` held only a number, a node trusts its first valid handovers, and a jump to a later batch of the same set does not compare histories.

**Fix.** `member.set` also holds the hash of the handover's header. Node and signer refuse any other handover of that number, and do not start if they have stored one.
The hash alone would admit the forged batches before it, so the engine ignores its peers until the trust store reaches that set. A node with a remote signer now keeps the file too.
The first attempt also ignored requests for stored batches; a peer that lacked them then certified others and halted on the fork.

**What remains.** A node without the file [cannot tell the forgery from a young network](retired-keys-horizon.md). [Later rules](first-handover-wins.md) limit that to a node which reaches no current member.
It also [halts](backfill-ignores-forged-handover.md) once its back-fill reaches the genuine handover. Only the latest handover is pinned. A forged earlier one can be stored (reasoned, not run); if it names another set, the node stays in `catching_up` until `data/` is cleared.

**Tests.** `handoverlog.StoredHandoverHashExcludesForgery`, `node.NodeDoesNotVoteBelowStoredSetNumber`, `node.SignerHasStoredSetNumber`.

**Cost.** A restored node fetches its handovers before its first batch.

**Ideas for the rest (reasoned, not built).** The first certificate of the next set names the real handover, but nodes prune it, and past handovers have none stored.
Requiring it needs a version in the member set and a new file and message, and leaves every earlier handover exposed. Halting on `f + 1` peers with another handover lets `f` liars and one misled node halt the rest.
Neither helps while the node hears only the forgers, who can as well hand over to a set of their own.
