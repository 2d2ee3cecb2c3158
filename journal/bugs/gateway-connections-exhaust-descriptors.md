# Connections without a token took a gateway's descriptors and its metrics

Found by a model testing a gateway's limits.

- **How it showed:** 4,200 idle connections from one address locked out every application. 24 that did not read made each scrape fail for good.
- **Cause:** the API had no limit on connections, and `/metrics` no write deadline.
- **Fix:** connections and scrapes have the node's fair shares, and an address at its share loses its oldest idle connection first. Every answer has a deadline.
- **Not reused:** the node's `budget.Listener`. It shrinks receive buffers and has a parser of its own, which suits anonymous readers, not uploads of 8 MiB.
- **Test:** `httpapi.IdleConnectionsOfOneAddressDisplaceOnlyEachOther`, `httpapi.UnreadScrapesBlockNoOtherAddressAndTimeOut`.
- **Cost:** at most 2,048 connections.
