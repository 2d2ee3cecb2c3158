# A watch never reached the working node

Found by a model testing both client libraries.

- **How it showed:** the first node was stale, and the third presented batches but sent no events. A watch alternated between them for 45 s, and never asked the second.
- **Cause:** a later batch made the watch jump to its node, and failures were not remembered.
- **Fix:** in both clients, it jumps only to a node that has not failed since the last delivery, and otherwise takes the next in order.
- **Test:** `client.WatchReachesNodeBetweenStaleAndSilentOnes`, and its twin in `verifier/test/failover.test.ts`.
- **Cost:** none.
