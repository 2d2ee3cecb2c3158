# The examples never settled a backlog in a short seal window

Found by a model testing the examples.

- **Symptom.** With a period of 100 ms, a seal lag of 1 and 20,000 entries, 30 of 30 batches ended void.
- **Cause.** The limits of a batch were constant.
- **Fix.** From the second void batch on, each halves them, down to 312 entries and 32 KiB. Each sealed batch doubles them again.
- **Tests.** `TestBatchLimitFollowsOutcomes`, and `ledger.test.ts`.
- **Cost.** After an outage, up to six batches are smaller. While a backlog exceeds the window, about every second batch is void.
