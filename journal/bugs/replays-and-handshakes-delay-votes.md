# Replays and TLS handshakes starved votes

Found by a model testing the HTTP API.

- **How it showed:** 500 replaying subscribers left 9 batches in 41 slots, and bursts of 3,000 handshakes 13 in 30.
- **Cause:** only the request and the accept waited in a queue. The later work was runnable ahead of the voting loop.
- **Fix:** each write of a replay and each input of a handshake waits for a turn, in queues in which addresses alternate. No turn is held across socket I/O. TLS records without plaintext count as long input. A client's chain, which can cost 100 signature checks, is verified only after its token.
- **Test:** `api.ReplayWaitsInQueue`, `api.HandshakeWaitsInQueue`, `api.FairQueueServesOtherCallerAheadOfBacklog`, `budget.KeyUpdatesWaitInQueue`, `api.ClientChainIsVerifiedOnlyAfterToken`.
- **Cost:** one poll of the network for each such step. The log line of a call with a wrong token lacks the certificate subject.
