# A lagging node called a void batch's seal open

Found by a model testing delayed links.

- **How it showed:** with an inbound delay of 4 s, a `PUT` of a seal got 200 with `open` while a `GET` got 503 and the cluster had voided the batch.
- **Cause:** the handler refused only on a stale node, and delayed certificates keep a node from becoming stale.
- **Fix:** a node that catches up still signs and sends the seal, but answers 503 once the batch that records it is due.
- **Rejected:** 503 whenever the node catches up, which would report timely seals as failed.
- **Test:** `api.LaggingNodeDoesNotCallOverdueSealOpen`.
- **Cost and limits:** after a stall, a seal that got this 503 can still be recorded. The offset from the peers corrects a slow wall clock, which otherwise delayed the 503.
