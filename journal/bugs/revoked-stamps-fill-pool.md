# Revoked stamp requests filled the pool of all listeners

Found by a model testing the HTTP API.

- **How it showed:** six public addresses made the privileged listener refuse 46 of 100 time and stamp requests.
- **Cause:** the leaves of a cancelled request counted until their whole group left the pool, and one waiting leaf could retain 1,150.
- **Fix:** only waiting leaves count, and the pool has room for twice the limits of both listeners. A group of which over 7/8 are cancelled keeps only its root and the remaining paths. A pool limit for each listener was rejected, because public addresses would still lose their shares. Each listener also has its own queues of receipts and refusals.
- **Test:** `stamp.CancelledLeavesHoldNeitherCapacityNorMemory`, `stamp.ReceiptsSurviveCancellationsBeforeAndAfterCut`.
- **Cost:** under such load, a cut can have one group for each waiting request.
