# The documented proxy kept a removed firm's gateway from starting

Found by a model testing standbys with real processes.

- **How it showed:** `node_url` led to a proxy that checks `/readyz`. After the firm's removal its gateway answered 503 on every route, and so listed no dropped entry.
- **Cause:** no node of a former member is ready, and a gateway needs its node's last certificate.
- **Fix:** the manual says to set `node_url` to a node itself then, with which the gateway reported `left` and the right queue. No code changed.
