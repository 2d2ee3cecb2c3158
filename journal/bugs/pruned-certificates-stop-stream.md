# Pruning at the nodes removed proofs, and could stop the stream

Found by a model testing the gateway.

- **How it showed:** with a lower `retained_batch_count` at the nodes than at the gateways, the proof of a retained entry got 410. If too few gateways ran until the nodes had pruned the first void batches, the returning ones never caught up, and every later batch was void.
- **Cause:** gateways stored no certificate, and served their peers only those of their nodes.
- **Fix:** `certificates/` holds one for each retained batch, and is asked after the node and before the peers. It follows the node and not the stream, so a stream that is stuck loses none. An upgraded gateway fills it from its first batch on.
- **Rejected:** storing them with each applied batch, which adds to the reader's sync and cannot fill an existing directory.
- **What remains:** if no gateway runs while all nodes prune, nothing shows that those batches were void. `gateway.KnownIssueStreamStopsWithoutAnyCopy` shows it.
- **Test:** `gateway.ProofsOutlastCertificatesOfNodes`, `gateway.StreamResumesAfterOutageBeyondRetentionOfNodes`.
- **Cost:** a certificate of disk for each batch, and one sync for 16. Filling a day's certificates takes 15 minutes of requests to the node.

## The time to resume (open)

A model traced why the stream did not resume within 45 s after a default segment of 65,536 batches. On 4 shared cores, 4,096 batches took 50 s.
In one run of real processes at e1ff19f4, beside other tests on those cores, the pending entry was final after 1,131 s: 490 s to link the segment, 540 s to apply it, and the rest for the 31,000 batches certified meanwhile.

- **Cause:** a request yields one certificate, and a returning gateway makes about three for each batch: to link it backwards, to apply it, and to store it. A peer admits 500 requests a second from a member.
  A query also ranks a peer with a request in progress after one that has failed, so with few holders it often asks the other returning gateway. That one tries its own node, 50 times a second.
- **In simulated time,** without CPU or disk, two of four gateways took 10.5 s for 1,024 batches, and 2.5 s without the limit of 50. With the certificates at their nodes they waited for nothing.
- **Why it is not fixed:** without that limit, 4,000 batches still took 12.75 s, so a segment would take 3.5 minutes. The limit also protects the node, and the ranking serves every fetch of shards.
  A fix needs a peer route for ranges of certificates, and one sync for several void batches. That was not attempted.
- **Test:** `gateway.KnownIssuePrunedCertificatesDelayStream`. It relies on the 8 requests in each round trip. Its first form relied on the limit of 50, and missed the bug in one schedule of about 20.
