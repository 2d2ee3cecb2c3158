# A long round trip behind TCP proxies stopped all batches

Found by a model testing the [fix for long round trips](long-round-trip.md). Behind proxies that pass no UDP, a round trip of 2.4 s stopped batches for good.

**Cause.** Without datagrams, the only measurement was the kernel's, which ends at the first proxy. The allowance therefore never grew beyond four periods.

**Fix.** A path that answers no datagram probe sends the link's liveness probe every 8 s, which every release answers. The lowest of the last four round trips counts,
if it is at least a period: shorter ones can be scheduling delay, and stop no batch. A datagram response discards them.
Such a response does not show that two processes share a key, because it may precede the second one's arrival. The link is then probed again.

**Tests.** `transport.BlockedPathMeasuresRoundTripOnStream`, `BlockedLinkSendsStreamProbe`, `UnansweredStreamProbeHidesNoSecondProcess`.

**Cost and limits.** Each end of a link without UDP sends two small frames every 8 s. A measurement takes about 40 s. A liar can delay its response, as it could with datagrams.
Links of protocol version 1 are not measured; a quorum has to be upgraded anyway.
