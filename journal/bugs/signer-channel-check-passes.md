# `check` passed a signer channel that could not reconnect

Found by a model testing credentials.

- **How it showed:** a node's renewed certificate lacked `clientAuth`, or its signer's had expired. `check` said `ok`, and the node was `signer_unreachable` after the next restart of its signer.
- **Cause:** the checks only loaded the files, and read the expiry of the process's own certificate.
- **Fix:** `check` and the periodic checks of node and signer verify the validity and key usage of their own certificate, and of at least one trusted one. A model testing that fix found that the signer's host name was not compared, which it now is.
- **Test:** `config.ChannelCheckRefusesCertificatesThatFailHandshake`.
- **Cost:** none. A certificate that the other end does not list is still found only at the next connection.
