# Many faulty sources delay an observer's start (open)

Found by a model testing the limit on decoding memory.

- **How it showed:** 60 sources each sent a compressed handover page of 16 MiB, and the start took longer than the request timeout.
- **Cause:** each page waits in memory for the lock on large documents, without a timeout, and the start waits for every source.
- **Not fixed:** a timeout on that lock would let liars fail an honest source's large page, and would not free the memory sooner. A smaller page limit needs a bound on honest pages of earlier releases. Neither was built.
- **Test:** `document.KnownIssueInvalidLargePagesQueueForDecoding` shows the queue.
