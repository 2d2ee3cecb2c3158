# A damaged listed certificate disconnected a node

Found by a model testing the fix for damaged certificate files.

- **How it showed:** a signer loaded `nodes.pem` with one wrong base64 character, logged nothing, and refused that node.
- **Cause:** trusted certificates only had to parse.
- **Fix:** in every certificate file, a self-signed certificate's signature must verify. It is recognized by its key identifiers or its names, because the damage may be in either.
- **Test:** `config.DamagedSelfSignedCertificateIsRefused` changes every byte. It showed that a damaged length can hide all extensions or shorten an identifier.
- **Cost:** one signature check for each such certificate when a file is read.
- **Open:** without the issuer's key, or with an algorithm that Go lacks, damage that still parses cannot be detected. Nor can damage that makes a self-signed certificate look issued,
  as in the name of one without key identifiers. Requiring the issuer would refuse ordinary chains, which omit their root. `config.KnownIssueDamagedCertificateLoadsWithoutIssuer` shows it.
