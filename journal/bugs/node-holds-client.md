# One node held a client past every timeout

Found by a model testing the clients.

- **How it showed:** a Go watch never left a node that sent other events and withheld handovers. Pages of one handover held each call for 4.5 s a page. A false `Content-Encoding` hung the TypeScript client.
- **Cause:** each event restarted the handover probe that precedes the stall timeout. Each page had its own timeout. In Node 20, such a body's read never settles, even after an abort.
- **Fix:** the probe has an absolute deadline. All requests of a call to a node share one timeout, which only a full page of new handovers renews. A watch counts the wait for handovers as lag. TypeScript races each read with its signal.
- **Rejected:** one wall-clock deadline: verifying an old network's handovers takes longer than that.
- **Test:** `client.WatchLeavesLateStream`, `client.TruncatedHandoverPagesShareOneTimeout`, `verifier/test/client.test.ts`.
- **Cost:** a slow node is left sooner.
