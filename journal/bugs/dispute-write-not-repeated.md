# A failed write let a restart forget a dispute

Found by a model reading [the stored dispute](first-handover-wins.md).

**Symptom.** The write of `handovers.disputed` failed once. The disk recovered, and the node restarted much later without a route to the members. It served the forged history again.

**Cause.** The file was written only when the state changed, and an error was only logged.

**Fix.** A failed write or removal is repeated every 250 ms.

**Test.** `node.NodeWithForgedHandoverToAuthenticSetServesNoCertificate` now makes the first write fail, and fails without the fix.

**What remains.** A process that ends before its disk has taken any write leaves the files of a node that was never disputed: `node.KnownIssueIsolatedNodeTrustsForgedHandover`.
