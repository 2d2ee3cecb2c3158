# A failing archive voided every seal

Found by a model testing the sync before delivery, which had caused it.

**Symptom.** A ready node with a full archive disk answered 410 to 6 of 6 timely seals.

**Cause.** `sealBatch` waited until every certified batch was delivered. With a failing disk that takes the next certificate, which is the one that records the seal.

**Fix.** It waits only if the sealed batch itself is undelivered.

**Test.** `api.SealDoesNotAwaitSyncOfLaterBatch`.
