# A key of another application let a producer's request overtake

Found by a model reading the producers.

- **Symptom:** a producer sent `slow`, `shared` and `last`, and the stream had `last` before `slow`. No fault was needed, and every entry got 200.
- **Cause:** a request named its predecessor's last key as `after`, once a lookup had shown that key to be new. Another application of the firm posted the same key after the lookup,
  so the successor passed while the predecessor was still uploading. A gateway that lags after a failover could answer the lookup wrongly too.
- **The server cannot repair that from a key,** because it has not seen the predecessor when the successor arrives.
- **Fix:** a request may have a random `id`, which `after` can name. The queue records an id once all of its entries are pending or final, and forgets all ids when it discards entries.
  A forgotten id causes only a 503 and a repetition. Both producers lost their lookup, a GET for each request, and no longer stop pipelining at a repeated key.
- **Tests:** `gateway.KeyOfAnotherApplicationLetsNoRequestOfProducerOvertake`, which failed on both data planes without the fix, `queue.RequestIDStandsForItsEntriesUntilTheyAreDiscarded`, and one of the TypeScript producer.
- **What remains:** `after` still takes a key, which the examples use because their keys are unique.
