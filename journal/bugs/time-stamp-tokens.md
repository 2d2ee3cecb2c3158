# RFC 3161 tokens: altered ones passed, granted ones failed, and answers deviated

Found by models testing the authority against its specification.

| Symptom | Cause | Fix | Test in `internal/tsa` |
| --- | --- | --- | --- |
| A changed policy, version, `ordering`, status or nonce passed, and an accuracy of 2^55 s more. | The library checks a token only with its certificate, and its conversion overflows. | The status must be 0, the content must have the signed digest, and encoding it again must give the same bytes. | `TestAlteredTokenIsRefusedWithoutCertificate` |
| A token granted as the certificate expired never verified. | The library compares the host's `signingTime` with the certificate. | That comparison is off, so stored tokens verify too. | `TestTokenIsValidWhateverTheClockOfItsHost` |
| An empty `certificates` field, added NULL parameters, `badDataFormat` for an unknown hash, and a granted version 2. | The library's request parser and `Finish`. | The request is decoded here, and its imprint is copied. | `TestResponsesFollowRFC3161` |
| SIGHUP ended the process. | The signal was not ignored. | It is. | `cli.TestAuthorityIgnoresHangupSignal` |

**Open.** Without the certificate there is no key to check the signature with, so a forger who also recomputes the digest can change the nonce. The imprint, time and accuracy stay bound to the receipt.
A digest that covers the nonce and the key would make released verifiers refuse every new token. A marked serial number that commits to both would not; it is not built.
