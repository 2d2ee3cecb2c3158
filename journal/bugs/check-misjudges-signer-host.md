# `check` misjudged the host of the signer's certificate

Found by a model testing the check of the signer's channel.

**Symptom.** A self-signed certificate without a host passed, although no handshake could succeed. An authority with a DNS name of its own failed, although the node voted.

**Cause.** `openssl req -x509` marks every certificate as an authority, and the node took one with names for the signer's own.

**Fix.** The signer's check refuses its own certificate if that names no host. The node accepts an authority with `keyCertSign` but not `digitalSignature`, and its `check` only warns of another one with other hosts.
The first fix took `keyCertSign` alone for an authority, which a model showed to pass a signer's own certificate for a wrong host.

**What remains.** The node's files are the same in the right and the wrong case: `config.KnownIssueNodeCannotTellSignerCertificateFromAuthority`. The periodic check keeps failing on other hosts, because the documented set-up trusts the signer's own certificate.
A handshake would decide (reasoned, not built), but `check` also runs before the signer does.

**Test.** `config.ChannelCheckJudgesHostOfSelfSignedCertificate`.
