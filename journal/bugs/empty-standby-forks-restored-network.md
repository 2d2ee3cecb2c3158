# An empty standby made a restored network certify batch 1 again

Found by a model testing the restore procedures.

**Symptom.** A member imported the history at its node, and ran `recover` at its signer. Its empty standby took the lease, and replied for the member with batch 0. The network certified another batch 1, and every node halted.

**Cause.** A restored network waits for the replies of all *members*, but only the holder of the lease replies, and nothing compared its archive with those of the member's other nodes.

**Fix.** Each heartbeat names the node's latest batch. Until a signer with a recreated log learns a batch, only a node with the highest one holds the lease, and only while every listed node is connected.

**First attempt.** It checked this only at a grant. A model testing it stopped the primary for the import, so the empty standby took the lease and kept it. An outdated standby did not wait either.

**Rejected.** Having the node show its head when it connects: the standby can reply before that node has started.

**Test.** `remote.TestRestoredSignerGrantsLeaseOnlyToNodeWithLatestHistory`, `TestRestoredSignerTakesLeaseFromStandbyWhileOtherNodeImports`.

**Cost.** After such a `recover`, a member waits for a dead standby until its certificate is removed. Two nodes with one certificate count as one.
