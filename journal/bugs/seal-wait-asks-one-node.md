# `seal --wait` called a final seal not final

Found by a model testing the clients.

- **How it showed:** with the first node paused, `--wait 5s` asked no other.
- **Cause:** the first node's timeout took the caller's whole deadline.
- **Fix:** once a node has used its share of the deadline, the next is asked too. TypeScript, whose signal has no deadline, shares the request timeout in `waitForSeal`.
- **Rejected:** cancelling a node after its share: with many nodes, no share would suffice for a time request.
- **Test:** `client.EveryNodeIsAskedBeforeCallersDeadline`, `verifier/test/client.test.ts`.
- **Cost:** concurrent requests to several nodes.
