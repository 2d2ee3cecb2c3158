# A closed HTTP/2 connection stayed live without a lease

Found by a model running the tests: `api.LeasesCoverLiveMemory` failed about one run in ten.

- **How it showed:** the pattern with indexed trailer names grew the live heap by up to 24,145 KiB, against a limit of 16,384. Repeated runs accumulated over 100 MiB of requests whose connections had closed.
- **Cause:** when a connection ends, net/http stops its idle timer and then closes its streams, and closing the last stream restarts that timer. For two minutes it keeps the connection reachable, with the streams in its message queues. Their number depends on scheduling.
- **Fix:** net/http runs no idle timer for HTTP/2. A read deadline enforces the same timeout, and the connection still ends with `GOAWAY`. The same pattern then grew by at most 6,878 KiB in 40 runs.
- **Wrong guesses:** handlers that start after the lease's release; write deadlines of closed streams. The memory outlasted both.
- **Tests:** `api.ClosedHTTP2ConnectionsReleaseTheirMemory`, which measures 8 KiB for each closed connection without the fix, and `api/budget.IdleTimeoutClosesOnlyIdleConnections`.
- **Cost:** one deadline update whenever an HTTP/2 connection becomes idle or active. An idle connection closes right after its `GOAWAY` instead of one second later.
