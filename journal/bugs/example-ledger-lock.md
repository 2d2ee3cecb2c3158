# The TypeScript example settled entries twice

Found by a model testing the clients.

- **Symptom.** The example was paused while it wrote a batch file, and started again. Both processes then cut the same entries. It also started on the ledger of a paused Go example.
- **Cause.** Its lock was a directory whose modification time expired after 5 s. The Go example used `flock(2)` on another file. A void batch then released lines that a sealed batch held too.
- **Fix.** Both take `flock(2)` on `lock`. Both count the batches that hold a line, so a ledger that two processes have written releases no settled entry.
  Both now stop when the client reports an inconsistent history, which they had only logged for time answers.
- **Rejected.** Any expiry is shorter than some pause. `fs-ext` compiles at each install, so the example uses its fork with prebuilt binaries.
- **Tests.** `ledger.test.ts` in the TypeScript example; `TestVoidBatchReleasesNoEntryOfAnotherBatch`, `TestInconsistentHistoryStopsApplication`.
- **Cost.** The TypeScript example has a native dependency. A paused process must be killed before another can continue its ledger.
