# Proof requests and pages of the queue exhausted a gateway's memory

Found by a model that tried each limit of the API at ten times its value, with real processes under a data limit of 2 GiB.

- **How it showed:** the gateway ended with `out of memory` after 193 proof requests for batches of 8 MiB while its node was paused, and after about 550 requests for a page of the queue whose answers nobody read.
- **Cause:** a proof's entry pointed into the buffer of its batch, which it thus retained while it waited for the node. A page of up to 8 MB counted against no limit.
- **Fix:** a proof copies its entry. A page reserves six times its entries from the memory for POSTs, or gets 503. The same runs then peaked at 685 MiB, most of it from the preceding load, and at 345 MiB.
- **Test:** `httpapi.ProofRetainsNoContentOfItsBatch` and `httpapi.UnreadQueuePagesCountAgainstMemoryLimit`, which failed without the fixes.
- **The other limits held:** 20,480 connections to either port, 2,560 streams, 2,560 proof requests, 110 concurrent POSTs of 8 MB, unread streams of 1.3 GB of batches, and 2.6 GB for the queue. The peak was 1,437 MiB, and a refused stream or proof took at most 3 ms.
- **Cost:** unread pages can take the memory of POSTs for up to 30 s. Both need the token.
