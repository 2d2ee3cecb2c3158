# A truncated certificate chain replaced the working one

Found by a model testing the HTTP API.

- **How it showed:** after an interrupted copy and SIGHUP, the node served its leaf without the intermediate.
- **Cause:** encoding/pem skips an incomplete block. Files of authorities had the same fault.
- **Fix:** each block that a certificate file begins must be complete. A cut exactly between two blocks leaves a valid file, which is loaded.
- **Test:** `config.TruncatedCertificateFileIsRefused` cuts at every byte.
- **Cost:** none.
