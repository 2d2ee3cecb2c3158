# Unfinished TLS handshakes exceeded the memory budget

Found by a model testing the HTTP API.

- **How it showed:** 800 ClientHellos with 32,000 protocol names each added about 690 MiB.
- **Cause:** crypto/tls builds up to 30 bytes from a list entry of two. Peers, signers and observers limited no handshake either, and a parsed certificate can take a hundred times its size.
- **Fix:** until a handshake ends, the API leases memory for each byte that may be the length of a short entry. A peer may send 6 KiB in a handshake, a client of a signer 16 KiB, and a source of an observer 32 KiB of certificates. A flat factor of 16 was rejected, because ordinary handshakes would nearly double their lease.
- **Test:** `api.LeasesCoverParsedClientHello`, `transport.OversizedHandshakeOfMemberIsRefused`, `remote.SignerDoesNotParseOversizedHandshake`, `observer.SourceWithOversizedCertificateChainIsRefused`.
- **Cost:** by calculation, an ordinary handshake leases about 8 KiB more while it lasts.
