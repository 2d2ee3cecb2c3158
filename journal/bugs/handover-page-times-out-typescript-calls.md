# A page of handovers timed out a TypeScript client's other calls

Found by a model testing old networks.

- **How it showed:** while a new client verified 200 handovers for its watch, a stamp timed out at the healthy first node and went to a partner.
- **Cause:** a page is verified synchronously, and request timers counted that time.
- **Fix:** the time for a page with new handovers extends the requests in progress.
- **First attempt:** it counted only pages that added a member set. A second model showed the same timeout in a client made from a trust store, which fetches its handovers again. Any requested handover now counts.
- **Test:** "verifying new handovers" in `verifier/test/concurrency.test.ts`.
- **Cost and limits:** a silent node is detected up to that much later. The page still blocks the thread.
