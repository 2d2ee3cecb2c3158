# The signer admitted an unlisted certificate

Found by a model testing the signer.

- **How it showed:** a node voted with a certificate that a listed node's key had issued.
- **Cause:** `openssl req -x509` makes each certificate an authority, and the signer used `node_certificates_file` as a pool of authorities.
- **Fix:** the node's own certificate must be in the file.
- **Rejected:** telling real authorities from nodes by their extensions. The same command creates both.
- **Test:** `config.SignerAdmitsOnlyListedCertificates`.
- **Cost:** an operator who listed an authority must list each node's certificate.
