# Many faulty sources delay an observer's start (open) and delayed its stop

Found by a model testing the limit on decoding memory.

- **How it showed:** 60 sources each sent a compressed handover page of 16 MiB. The start and the stop each took about 28 s.
- **Cause:** each page waited in memory for the lock on large documents, without a context, and the start waits for every source. Pages just below 4 MiB were all decoded at once.
- **Partial fix:** a large handover page or list of proofs leaves the queue when its context is canceled, but not on a timeout. That is no invalid answer. Smaller documents above 256 KiB are decoded one on each core.
- **Tests:** `document.CancellationEndsWaitOfLargeDocument`, `TimeoutDiscardsNoQueuedDocument`, `MediumDocumentWaitsForSlotAfterContextEnds`.

One run each, with 60 faulty sources, an honest one, five shared cores for all processes, and SIGTERM after 6 s:

| Handover page | Stop | Peak memory |
| --- | --- | --- |
| 16 MiB | 29.3 s, now 0.7 s | 2,069 MiB, now 2,004 MiB |
| 4 MiB | 0.1 s, now below 0.1 s | 1,157 MiB, now 593 MiB |

**Failed attempts.**

- Ending every wait with its context discarded honest pages that arrived after the probe's deadline. `client.FullHandoverPageRenewsProbe` caught that.
- Ending a large page's wait after the request timeout cut the start from 27.9 to 7.1 s. It was undone, for two reasons read from the code. Liars that keep the queue full can fail an honest large page at every retry.
  The observer would also start without that page, and could then accept certificates of the keys that it retires.

**A smaller limit.** A page of handovers now has at most 7 MiB, which the largest valid one needs (`document.LargestHandoverPageIsWithinItsLimit`, `observer.SourceCannotSendPageAboveLargestValidOne`). So has a list of proofs, unless 4 KiB for each member id is more.
In one run each, with 60 faulty sources that sent the largest admitted page on four shared cores, the start fell from 21.8 to 9.8 s, and the peak from 1,964 to 954 MiB.

**Open.** The start waits for the whole queue. Memory is bounded for each source, at about 16 MiB, but not for the process (`document.KnownIssueInvalidLargePagesQueueForDecoding`).
A shared limit on reading (reasoned, not built) lets a source that sends slowly hold it, and starve honest ones.
