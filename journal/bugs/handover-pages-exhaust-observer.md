# One faulty source drove an observer to 4 GiB

Found by a model testing observers.

- **How it showed:** it answered each root with an unknown member set, and each request for handovers with 16 MiB. The honest source's batches came up to 1.3 s late.
- **Cause:** each of 128 concurrent requests fetched and parsed its own page.
- **Fix:** both clients run one fetch of handovers at a node. Go refuses a page with too many objects before parsing it, and after a large page without a new handover waits nine times as long as processing it took.
- **Test:** `client.ConcurrentCallsFetchOneHandoverPageAtATime`, `verifier/test/client.test.ts`.
- **Cost:** none with honest nodes.
