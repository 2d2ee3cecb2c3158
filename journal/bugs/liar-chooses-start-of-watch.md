# A lying node chose the first batch of a watch

Suspected by a model testing both client libraries, and reproduced in their tests.

- **How it showed:** without a start batch, a watch delivered whatever certificate its first node sent. A liar could present history as new batches, and end the watch at a batch that the other nodes had pruned.
- **Cause:** a certificate does not show that it is recent.
- **Fix:** if the first certificate is older than the default stall timeout by the local clock, the client asks its other nodes for their latest batch. If one proves that age, the watch moves to the next node.
- **A failed attempt:** also asking for a certificate from the local clock's future. That protects against nothing more, and let a silent partner delay the first event.
- **A fault of the first fix,** found by a model testing it: in a stall the honest nodes named no latest batch, because the request lacked `allow_stale`.
- **Test:** `client.LyingNodeCannotStartWatchAtOldBatch`, and its twin in `verifier/test/failover.test.ts`.
- **Cost:** with a local clock that is over 2 s fast, a silent node delays the first event by the request timeout. A slow clock lets a liar start that much earlier.
