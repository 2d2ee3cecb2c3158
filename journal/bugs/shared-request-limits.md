# Public clients took the privileged listener's streams, and one address blocked all scrapes

Found by a model testing the HTTP API.

- **How it showed:** with 5,120 streams through a local proxy, the sealing application got 503. So did every scrape while one client left its own unread.
- **Cause:** all listeners shared the limits on requests, and the proxy and the application had one address. A scrape held one of four slots while it wrote.
- **Fix:** each listener has its own limits on requests and its own route queues. Scrapes have fair shares, and release their slot before they write.
- **Test:** `api.PrivilegedListenerHasOwnRequestLimits`, `api.UnreadScrapesBlockNoOther`.
- **Cost:** a scrape is buffered, within the memory budget.
