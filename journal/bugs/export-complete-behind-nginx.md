# Behind nginx, a failed export was a complete 200

Found by a model testing the HTTP API.

- **How it showed:** after a damaged record or a stop of the node, `curl --fail` exited 0 with part of a bundle.
- **Cause:** nginx uses HTTP/1.0, in which an orderly close ends the body.
- **Fix:** from the first byte of such an export until its last is flushed, the socket has `SO_LINGER` 0 and no FIN or `close_notify` is sent. The kernel then resets it even if the process is killed.
- **Rejected:** a `Content-Length`. It needs a first pass over the archive, which can outlast a proxy's timeout.
- **Test:** `api.InterruptedHTTP10ExportIsNotComplete`.
- **Two proxies:** a model testing the fix found that a second default nginx makes the body complete again, because the first ends its own HTTP/1.0 response with an orderly close. With `proxy_http_version 1.1` on both, curl exits 18.
  `laketon export` exits 1 without that too, and keeps the earlier file, because a bundle has an end record: `cli.ExportRefusesTruncatedBundleWithStatusOK`.
- **Cost:** none. A TCP relay between nginx and the node must pass a reset on.
