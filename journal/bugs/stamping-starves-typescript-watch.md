# Bulk stamping delayed a TypeScript watch until its member's batches were void

Found by a model testing the verification queue.

- **How it showed:** with 16 tasks that each stamped 1,000 digests, the same client's watch fell behind without bound.
- **Cause:** each certificate waited behind all lists of receipts. Also, one verified certificate could use up the queue's pause, while a request needs several iterations of the event loop.
- **Fix:** watches have their own queue, and the pause consists of timers of 1 ms.
- **Failed attempt:** only skipping the queue, which left lags of up to 8 s. A model testing that found that a replaying watch then never paused, and timed out other calls.
- **Tests:** "a watch does not wait", "a replaying watch" and "a slow callback" in `verifier/test/concurrency.test.ts`.
- **Cost:** other callbacks extend the pause, and so does a browser that throttles timers.
