# `verify` passed a token whose signature it had not checked

Found by a model altering RFC 3161 tokens.

**Symptom.** A token without a certificate, or with its certificate removed, was valid with any signature.

**Cause.** The signature was checked only if the field of certificates was present, and a request can exclude that field.

**Fix.** Such a token now carries the signer's certificate in a signed attribute. `verify` refuses a token that has none, unless `--tsa-certificate` supplies it or `--allow-unchecked-token-signature` waives the check.
The second flag keeps a stored token verifiable from the genesis alone after its authority's certificate is lost. A token's own certificate shows only that it is intact: a forger can sign another nonce with its own, which `--tsa-certificate` excludes.

The first fix ignored that flag for a JSON receipt, which then passed for a signed token. It is now refused (`cli.AuthorityCertificateAdmitsOnlyTokens`).

**Tests.** `tsa.SignatureIsCheckedWithoutFieldOfCertificates`, `tsa.TokenOfEarlierReleaseNeedsCertificateOrConsent`.

**Cost.** Such a token grows by one certificate, and an earlier one needs a flag.
