# A valid certificate chain was refused as damaged

Found by a model testing the fix for damaged certificate files.

- **How it showed:** an upgraded node did not start if its leaf was signed with RSA-PSS and openssl's default salt, with Ed448 or with SHA-3.
- **Cause:** for the leaf, an algorithm that crypto/x509 does not support counted as an invalid signature.
- **Fix:** such a signature is not checked. An issuer's key of an unknown type is still refused if the signature's algorithm needs a known one.
- **Test:** `config.UnsupportedSignatureAlgorithmIsLoaded`.
- **Cost and limits:** damage under such a signature is not detected. A certificate that Go cannot parse, as with a Brainpool curve or a negative serial number, stays refused with that reason. No Go client can use its chain.
