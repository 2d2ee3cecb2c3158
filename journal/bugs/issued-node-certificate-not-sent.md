# A node with an issued certificate never reached its signer

Found by a model testing the signer's certificates.

- **How it showed:** the signer listed the node's own certificate, as the manual says, but not its authority. Every handshake failed.
- **Cause:** crypto/tls sends a client certificate only if the server names its issuer.
- **Fix:** a node always sends its certificate.
- **Test:** `config.ListedNodeCertificateNeedsNoListedIssuer`.
- **Cost:** none. A node of an earlier release still needs its authority in the signer's file too.
