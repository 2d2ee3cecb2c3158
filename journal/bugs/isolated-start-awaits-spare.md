# A gateway waited for its stopped spare after an interrupted start

Found by a model testing second gateways, and listed as a known issue.

- **How it showed:** a gateway crashed, and its spare was started and stopped. The gateway started once without peers, or was stopped again within seconds, and then refused entries until it got `--abandon-earlier-gateways`.
- **Cause:** the spare's report names the process that it awaited. The gateway compared that only with its own last process, which the interrupted start had replaced.
- **Fix:** it also accepts a report that names a process up to its `settledBatch`, whose entries are final, abandoned or its own.
- **Test:** `gateway.InterruptedStartAfterCanceledFailoverNeedsNoOption`, which failed without the fix.
