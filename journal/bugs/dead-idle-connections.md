# An observer stalled on dead connections

Found by a model testing observers.

- **How it showed:** after a firewall had forgotten its connections, the next batch took 65 s.
- **Cause:** each idle HTTP/1.1 connection cost one timeout.
- **Fix:** the client closes its idle connections after a timeout.
- **Test:** `client.TimeoutClosesIdleConnections`.
- **Cost:** new handshakes after a timeout.
