# A replaced token stayed valid

Found by a model testing the HTTP API.

- **How it showed:** after the token was replaced and `seal_client_ca_file` emptied, the old token still sealed.
- **Cause:** the two files were reloaded together or not at all.
- **Fix:** each file keeps its previous value separately. The first load needs both.
- **Test:** `node.EachCredentialFileIsReloadedSeparately`.
- **Cost:** none.
