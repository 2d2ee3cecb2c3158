# A restarted gateway served nothing in a stall, and never became ready in a slow network

Found by a model testing gateways. Without a quorum, a restarted gateway answered 503 even for its stored entries and proofs. With a one-way delay of 800 ms it stayed `catching-up`, although its stream was level.

It opened its stores only after the next certificate. It now takes the node's last one if none arrives within 2 s. The fence still guards posts and lookups.

The fence's time request had the node's default wait of 2.6 s, and each repetition had a new nonce. After such a timeout it now asks with the longest wait.

Cost: none in a working network. Tests: `chain.WatchInStallStartsAtLastBatch`, `chain.FreshBatchRaisesWaitAfterTimeout`.
