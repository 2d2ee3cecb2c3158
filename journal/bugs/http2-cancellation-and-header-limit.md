# Cancelled HTTP/2 requests leaked the budget, and a header below the limit closed the connection

Found by a model testing the HTTP API.

- **How it showed:** after 12,000 cancellations at 4,096 open requests, the address was refused. A header of 9,000 bytes ended the connection.
- **Cause:** a reset at the limit of handlers was ignored, and no later frame released its stream. net/http adds 4 KiB to `MaxHeaderBytes` only for HTTP/1.
- **Fix:** the end of a handler releases the oldest reset stream. net/http parses up to 32 KiB, and the server applies the limit of 12 KiB to both protocols.
- **Rejected:** releasing at the reset, when a handler or net/http's queue still holds the request.
- **Test:** `budget.CancellationAtStreamLimitReturnsItsMemory`, `api.HeaderLimitIsTheSameForBothProtocols`.
- **Cost:** none.
