# A carried receipt preceded the delivery of its batch

**Found by** a model checking recorded histories. `GET /v1/time` returned a receipt of batch N, and the next `GET /v1/batches/latest` at the same node returned batch N-1.
With slow syncs and an anchor that the coordinator omitted, 71 of 72 receipts showed it.

**Cause.** Receipts from a commit waited for the batch's delivery. Those completed by a peer's `CarryProof` were published at once.

**Fix.** All receipts pass one queue, and each waits for its own batch. An observer already stores a receipt's certificate first.

**Cost.** A carried receipt waits for the node's sync, as the others do.

**Test.** `node.CarriedReceiptFollowsDeliveryOfItsBatch`.
