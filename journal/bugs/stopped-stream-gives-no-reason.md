# A stopped stream gave no reason, and hid the queue

Found by a model reviewing the known issues.

- **How it showed:** without any copy of a sealed batch or its certificates, the status said only that the gateway expected a later batch. With pruned certificates the log was silent too. After a restart, `GET /v1/queue` answered 503 for good, so the firm could not learn which entries were undecided.
- **Cause:** the reader's failures went only to the log, and its wait for a sealed state was no failure.
- **Fix:** the `reason` has the last failure at the next batch. After 40 periods of those, the queue is listed as `undecided`. [The manual](../../docs/guides/gateway.md#a-stopped-stream) has the ways out.
- **What has no fix:** the stop. A flag that voids the batch would fork the stream if one silent gateway has served it.
- **Test:** `gateway.StoppedStreamGivesReasonAndQueueAndResumesWithOneCopy`.
