# Redirects exceeded the memory budget

Found by a model testing the HTTP API.

- **How it showed:** unread answers to `GET //` with 11,000 further bytes added about 670 MiB to a node.
- **Cause:** http.ServeMux redirects to the cleaned path, with an escaped `Location` and body that nothing leased. Those answers and 431 also bypassed every queue.
- **Fix:** such a target gets 404 beyond 200 bytes. Requests that reach no route wait in a queue of their own.
- **Test:** `api.OnlyShortTargetIsRedirected`.
- **Cost:** net/http requests have their path cleaned twice.
