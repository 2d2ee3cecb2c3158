# Full shares left no room for a large entry

Found by a model reviewing the fix for starving entries.

- **How it showed:** at 300 members and `max_batch_mib = 1`, an entry of 16 kB waited as long as the other firms filled their shares of 3.5 kB.
- **Cause:** the entry and the promised shares of the others together exceed the batch.
- **Fix:** the content may exceed `max_batch_mib` by the difference between a run of the largest entry and an equal share. That is 0 from 17 kB for each member on.
- **Rejected:** displacing other runs, which breaks the promise of `1/n`; refusing such parameters, which does nothing for a stored network.
- **Test:** `stream.LargestEntryFitsBesideFullShares`, formerly an expected failure.
- **Cost:** a gateway of a5c6ce3f cannot read such a batch until it is upgraded.
