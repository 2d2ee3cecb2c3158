# Trailer names and client certificates exceeded the memory budget

Found by a model testing the HTTP API.

- **How it showed:** one anonymous client added up to 1,037 MiB to a node.
- **Cause:** leases assumed three bytes for each byte of input. net/http builds a map entry for each name in a `Trailer` header, and crypto/x509 a URL for each URI. The new tests showed two more cases: HPACK repeats a `Trailer` header for one byte, and net/http holds a request after its handler while it discards the body.
- **Fix:** leases cover all four. HTTP/2 header blocks are decoded before net/http sees them. Handshake input after the ClientHello is charged as URIs until the parsed chain is known.
- **Rejected:** charging in the handler, which does not run for malformed or queued HTTP/2 requests.
- **Test:** the two trailer patterns of `api.LeasesCoverLiveMemory`, `api.LeasesCoverClientCertificates`, `api.LeasesCoverRequestWithUnreadBody`.
- **Cost:** HTTP/2 headers are decoded twice. A listener that asks for client certificates resumes no TLS session, and charges 24 times the size of a chain.
