# A TypeScript watch retained every certificate while its first node was down

Found by a model testing the watch's second stream.

- **How it showed:** memory grew with each certificate from a partner.
- **Cause:** each `Promise.race` added a reaction, which holds the race's result, to the first node's pending read.
- **Fix:** `PendingReads` attaches one reaction to each read.
- **Test:** "a watch retains no delivered certificate" in `verifier/test/failover.test.ts`.
- **Cost:** none.
