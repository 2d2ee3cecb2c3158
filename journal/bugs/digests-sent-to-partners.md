# Stamp calls sent digests to other firms without a fault

Found by a model testing the fixes to the clients.

- **How it showed:** with a context timeout of 3 s and 7 healthy nodes, `StampDigests` sent its digests to partners' nodes.
- **Cause:** a call asked the next node after its share of the deadline, which was less than a period. Both clients also started at the node that had answered the last call of any kind.
- **Fix:** a stamp call starts at the first node, and asks the next only after a failure. After a node's request timeout, stamp calls start at the next node for 30 s.
- **Rejected:** a minimum delay before the second request: the period may have grown unknown to the client. Always starting at the first node: a silent one would cost every call 5 s.
- **Test:** `client.DigestsReachAnotherNodeOnlyAfterFailure`, `verifier/test/client.test.ts`.
- **Cost:** a stamp call whose deadline is shorter than `RequestTimeout` does not fail over from a silent node.
