# A lookup by time called a retained batch pruned

Found by a model testing the operator's commands.

**Symptom.** After an outage, `/v1/batches?at=` gave 410 for a batch that its number found.

**Cause.** The candidate in memory was from before the outage, and its pruned child ended the lookup.

**Fix.** The archive is asked in that case too.

**Test.** `feed.FindByTimeIgnoresPrunedRecordInMemory`.

**Cost.** None.
