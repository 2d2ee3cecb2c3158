# A listed client certificate could issue accepted ones

Found by a model testing the HTTP API.

- **How it showed:** the holder of a self-signed certificate in `seal_client_ca_file` issued another, and the node authorized and logged a call under that subject.
- **Cause:** `openssl req -x509` sets CA:TRUE, and crypto/x509 accepts an issuer without a key usage.
- **Fix:** a listed certificate admits others only if it has the key usage keyCertSign, which RFC 5280 requires of an authority.
- **Rejected:** exact matching, as at the signer, which would end the documented use of authorities. CA:FALSE in the manual's command, which would not help existing certificates.
- **Test:** `api.ListedClientCertificateIssuesNoOthers`.
- **Cost:** an authority from that same command cannot be told from a client. Its certificate must be created again with the key usage, and those that it has issued stay valid.
