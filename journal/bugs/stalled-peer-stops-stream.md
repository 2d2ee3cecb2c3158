# One peer that stopped reading stopped the stream

Found by two models, testing the gateway under stress and with liars.

- **How it showed:** a liar answered a request with the headers, sent HTTP/2 pings and stopped reading. As a relay it stopped the 12 to 15 gateways of its group, and with them all seals. Without relays it stopped a reader whose other peers had failed once.
- **Cause:** to cancel a request, net/http writes to the connection, and its read loop held the write mutex for a ping's acknowledgement. The call thus outlived its context, and no caller had a deadline of its own.
- **Fix:** `callAddress` returns when its context ends, whatever the request does. Both ends close a connection on which one write blocks for 10 s, which ends the abandoned request.
- **Rejected:** the write timeout alone. A peer that reads slowly extends it, and it exceeds a relay's timeout. A deadline in each caller would have been four copies of one rule.
- **Test:** `peer.CallEndsWithItsContextWhileWritesAreBlocked`.
- **Cost:** one goroutine for each call. A link must carry one frame of 32 KiB in 10 s.
