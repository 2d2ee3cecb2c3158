# Concurrent TypeScript calls timed out at a healthy node

Found by a model testing the TypeScript client.

- **How it showed:** of 400 concurrent `stampDigests` calls, 55 sent their digests to a partner.
- **Cause:** each list of receipts verified the same certificate again, and the timers expired while verification blocked the event loop.
- **Fix:** each immutable trust store remembers the exact bytes of the last 1,024 valid certificates of receipts, and no object of a verdict. A client verifies answers from a queue that pauses for I/O, because a cache does not help large lists or distinct certificates.
- **Test:** `verifier/test/concurrency.test.ts`.
- **Cost:** continuous verification pauses for 1/16 of its time.
