# A final export lacked a seal that had been returned as final

Found by a model testing the operator's procedures. All nodes were killed just after one had returned a final seal, and two
of four never came back. The survivors' exports ended one batch early, so the procedure declared the batch void.

**Cause.** A node wrote a certificate up to 0.75 periods after it had delivered it, and synced it up to 16 batches later.

**Fix.** Certificates, final seals, receipts and the status's batch follow the sync. A lookup waits up to a second for a
pending sync and then answers 503, never 404.

A node must keep serving while its disk fails. After an error, or a sync of over a period and over 500 ms, it delivers a batch once
the next is certified, because a quorum has then logged it. Delivering at once in that state would have kept the bug for full disks.

**Tests.** `node.NodeNeitherDeliversNorDeniesUnsyncedLatestBatch`, `api.NeverDenyBatchThatAwaitsItsSync`.

**Cost.** One sync before each delivery. A node with a failing disk delivers one batch late, and in a stall answers 503 about the present.
