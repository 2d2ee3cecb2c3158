# A new Go client timed out on an old network whose period had grown

Found by a model testing the fixes to the clients.

- **How it showed:** with 515 handovers, a period of 10 s and a busy CPU, `laketon time` timed out at an honest node.
- **Cause:** the handover probe that precedes a timeout has an absolute deadline. Verifying the first page used it up, so the page with the new period was never requested.
- **Fix:** a full page of new handovers renews the probe's deadline. A node cannot add to the number of those. The TypeScript client has no such deadline.
- **Test:** `client.FullHandoverPageRenewsProbe`.
- **Cost:** a faulty node can hold a call 2 s longer for each full page that the client lacks.
