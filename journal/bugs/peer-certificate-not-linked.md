# A gateway trusted a peer's certificate of the latest member set by its signature

Found by a model reviewing the fix for retired keys.

- **How it showed:** where its node had pruned or missed a certificate, a gateway applied one from another branch, with other seals.
- **Cause:** only the certificates of retired member sets were linked to the node's history.
- **Fix:** every certificate from a peer links by `parent_hash` to the next one that the node has. A gap at the node needs one step.
- **A fault of the first fix,** found by a model testing it: each request first passed the gateway's own limit of 50 a second for its peers, which now exempts the gateway itself.
- **Test:** `gateway.CertificateOfLatestSetMustLinkToHistoryOfNode`, `gateway.GatewayFetchesPrunedCertificatesFasterThanPeersMayAskItsNode`.
- **Cost:** a gateway that was down for longer than its node retains certificates first fetches the pruned ones backward, and so twice.
