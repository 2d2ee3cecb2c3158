# Retired keys halted an observer, and a member through `import`

Found by a model testing observers and `import`.

**Symptom.** One source with another history of a retired member set recorded a fork for good.

**Cause.** Any certificate with valid signatures was compared and stored.

**Fix.** A certificate of a retired set is stored only if it is the handover, or a parent hash or history proof links it to an authentic header. Such gaps are filled newest first. An unlinked contradiction halts only if more than `f` current keys signed both sides. Parent hashes alone would have dropped every batch of a set below one lost record.

**Test.** `observer.RetiredKeysNeitherHaltNorEnterArchive`. `observer.ForkUnderCurrentKeysHaltsAfterHandover` and `observer.ImportLinksRetiredBatchesAcrossGap` guard what must still work.

**Cost.** Old batches arrive in chunks of up to 4,096, each with its own stream. Below a batch that no source holds, those that no source can prove stay missing: up to 31 with an intact `history` file, and otherwise all back to the previous handover.
