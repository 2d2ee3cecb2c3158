# `GetBatchAt` hid a fork that it had detected

Found by a model testing the clients.

- **How it showed:** two valid certificates that form no chain gave no error if a second node answered.
- **Cause:** the contradiction counted as one node's failure.
- **Fix:** it is an inconsistent history, which ends the call in both clients.
- **Test:** `client.GetBatchAtReportsFork`, `verifier/test/client.test.ts`.
- **Cost:** none.
