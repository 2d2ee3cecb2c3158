# An application stayed on a partner that delayed only its wins

Found by a model testing the fix for late streams.

- **How it showed:** after one restart of its own node, an application's batches ended void, because a partner held their certificates for 1.1 s.
- **Cause:** the lateness of a stream is summed with an allowance for each certificate, so rare delays never reach the limit. Nothing else ended a partner's stream.
- **Fix:** a watch returns to the first node once that serves the highest batch that the client had seen. The first node has its own poller, so a silent partner cannot block it. The interval between returns doubles from 8 s to 60 s.
- **Rejected:** a lower limit: a partner can stay just below any limit.
- **Test:** `client.WatchReturnsToFirstNode`, `verifier/test/client.test.ts`.
- **Cost:** a second request every four periods after a failover. A first node with current lookups and a silent stream costs one stall timeout at each return. While the first node is down, a partner can still delay single certificates.
