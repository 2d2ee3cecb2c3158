# Pruning at the nodes removed proofs, and could stop the stream

Found by a model testing the gateway.

- **How it showed:** with a lower `retained_batch_count` at the nodes than at the gateways, the proof of a retained entry got 410. If too few gateways ran until the nodes had pruned the first void batches, the returning ones never caught up, and every later batch was void.
- **Cause:** gateways stored no certificate, and served their peers only those of their nodes.
- **Fix:** `certificates/` holds one for each retained batch, and is asked after the node and before the peers. It follows the node and not the stream, so a stream that is stuck loses none. An upgraded gateway fills it from its first batch on.
- **Rejected:** storing them with each applied batch, which adds to the reader's sync and cannot fill an existing directory.
- **What remains:** if no gateway runs while all nodes prune, nothing shows that those batches were void. `gateway.KnownIssueStreamStopsWithoutAnyCopy` shows it.
- **Test:** `gateway.ProofsOutlastCertificatesOfNodes`, `gateway.StreamResumesAfterOutageBeyondRetentionOfNodes`.
- **Cost:** a certificate of disk for each batch, and one sync for 16. Filling a day's certificates takes 15 minutes of requests to the node.
- **Time to resume:** a returning gateway links the pruned certificates backwards, and then replays them, each at 80 to 300 batches a second on 4 shared cores. After 4,096 batches a pending entry was final in 50 s. After a default segment of 65,536 it was not within 45 s; that would take 10 to 25 minutes, and was not run to its end.
