# Unread answers exhausted a gateway's memory

Found by a model testing the gateway under stress.

- **How it showed:** one liar requested a stored batch on 128 streams and read nothing. An honest gateway grew from 80 MiB to over 1 GiB.
- **Cause:** the peer's bulk slot was released before the answer was written.
- **Fix:** the slot is held until the write ends, and a write fails after 10 s without 64 KiB of progress, so that a lost connection does not keep an honest peer's slot.
- **The same mistake elsewhere:** unread shards (now 16 for each peer), lists of records (one at a time), and a leader's repeated shards (two for each batch).
- **Rejected:** one memory budget for all peers. Liars would hold it, and honest readers would get nothing.
- **Test:** `gateway.PeerThatReadsNoAnswerHoldsOneBatchInMemory`, `gateway.StorerRefusesThirdShardOfOneBatch`.
- **Cost:** a peer's next bulk answer is read only after the previous one is written. Each liar can still hold one batch in memory.
