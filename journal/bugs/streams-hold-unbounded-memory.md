# Slow streams held a batch each, without a limit on their memory

Found by a model reviewing the gateway's limits.

- **Cause:** the limit of 256 streams counted no memory. Each that replayed another batch held up to four times `max_batch_mib`, 8 GiB in all at a limit of 8.
- **Fix:** streams share each batch, and all batches count against 256 MiB. Beyond that a replay gets 503. A stream of the latest batches continues under a deadline, so slow readers stop no current one.
- **Test:** `httpapi.StreamsShareBatchesWithinMemoryLimit` and `httpapi.ReplayBeyondMemoryLimitIsRefused`. Removing the limit, the sharing, the release, the exception for the latest batches or its deadline fails one of them.
- **Cost:** at most 15 different batches of 8 MiB are replayed at once.
