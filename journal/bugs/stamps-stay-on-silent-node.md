# Stamp calls stayed on a silent node

Found by a model testing the order of stamp calls.

- **How it showed:** once both of two nodes had timed out, 6 of 6 calls with a 4 s deadline failed at the paused first one. A deadline of at most 2.6 s never left a silent node.
- **Cause:** demoted nodes kept their configured order, and a request that the caller's deadline ended early showed nothing about the node.
- **Fix:** both clients order demoted nodes by their latest demotion, and a valid answer ends one. In Go, a request outlives a short deadline until it has taken the stamp timeout and one period. The invariants are at `askNodesPrivately`.
- **Rejected:** summing the waits of several calls. Deadlines below a healthy node's latency would then send digests to partners.
- **Tests:** `client.StampInvariantsHoldForRandomPauses`, `verifier/test/failover.test.ts`.
- **Cost:** a request can stay open for up to 3.1 s at the defaults, although its call has returned.
