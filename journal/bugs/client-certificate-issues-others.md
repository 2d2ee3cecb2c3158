# A listed client certificate could issue accepted ones

Found by a model testing the HTTP API.

- **How it showed:** the holder of a self-signed certificate in `seal_client_ca_file` issued another, and the node authorized and logged a call under that subject.
- **Cause:** `openssl req -x509` sets CA:TRUE, and crypto/x509 accepts an issuer without a key usage.
- **Fix:** the manual's command sets CA:FALSE, and the manual says that a certificate with CA:TRUE is an authority. Existing certificates stay authorities until their operators replace them.
- **Failed attempt:** requiring the key usage keyCertSign of a listed issuer. A model testing the upgrade found that all clients of an authority from plain `openssl req -x509` then got 401 while `check` passed, which voids a leader's batches.
  An issued client certificate with CA:TRUE still issued others. The rule was removed: no release promised that a listed certificate admits only itself, and each call also needs the token.
- **Rejected:** exact matching, as at the signer, which would end the documented use of authorities. `-addext` in the command: a model testing it found that OpenSSL 1.1.1 then writes the extension twice, which prevents the start.
- **Test:** `api.ListedCertificateIssuesOthersOnlyWithCAFlag`.
- **Cost:** none.
