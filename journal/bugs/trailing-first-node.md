# A watch left a slightly late first node for a partner that delayed its wins

Found by a model testing the fix for failbacks to a faulty stream.

- **How it showed:** with the first node's stream 300 ms late, and a partner that held only the member's wins for 1.1 s, the Go example's 12 batches all ended void.
- **Cause:** the watch left a stream that trailed by a quarter of a period, and returned only below half a period. Both are well within the time for a seal.
- **Fix:** after a failover, both clients read the first node's stream too, and take each certificate from whichever stream has it earlier. That replaces the poll, the probe and the timed backoff.
  A failback now only closes the second stream, so it needs no hurry: it follows 4 timely deliveries, and twice as many each time, up to 128. The invariants are at `watchAttempt` and, in TypeScript, `readStream`.
- **Rejected:** higher limits. Below any limit a watch stays on a stream that may be too late for a distant network's seals, and above it a partner decides alone.
- **Tests:** `client.WatchInvariantsHoldForRandomDelays`, `verifier/test/failover.test.ts`.
- **Cost and limits:** a second stream, whose duplicates are not verified, or one connection attempt a second while the first node is down. Meanwhile a partner can still delay single certificates.
  A node that names an unknown member set can hold the watch for one request timeout, and is then left.
