# A node's memory grew with every batch

An earlier check saw 16 to 25 MiB in 15 minutes, with no plateau. Commit 24168be has the fault too.

- Symptom: with four members at a period of 100 ms, a node grew from 36 to 65 MiB between batches 1,101 and 10,227. That is about 550 MiB a day at 500 ms.
- Cause: heap profiles showed 2 KB for each batch under `chainView.stored`. Only the read of an uncached round from the archive evicted, and a healthy node never reads one.
  The cache's test skipped days of rounds, and so always did.
- Fix: each insertion evicts. The live heap then varied between 4.5 and 5.8 MiB over 3,000 batches.
- Test: `evidence.IndexesDoNotGrowWithHealthyRounds`.
