# A damaged certificate replaced the working one

Found by a model testing the HTTP API.

- **How it showed:** after SIGHUP, handshakes failed if the intermediate had one wrong character, or if two concatenated files had byte order marks. `check` passed both.
- **Cause:** only the outer ASN.1 length was checked, and encoding/pem skips a block whose BEGIN does not start a line.
- **Fix:** every certificate must parse, byte order marks are ignored, and an indented or damaged BEGIN line is an error. A chain must hold its leaf's issuer, and each signature whose issuer is in the file must verify. Other damage to the last certificate shows only with its issuer's key, so a chain that should be fully checked includes its root.
- **Test:** `config.DamagedCertificateFileIsRefused`.
- **Cost:** a file of authorities with a certificate that Go cannot parse is refused, where that one was skipped.
