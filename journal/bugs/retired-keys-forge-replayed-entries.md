# Retired keys altered the payments that a gateway replayed

Found by a model testing the gateway protocol. A gateway's node had pruned the certificates of its outage. A liar with a quorum of retired keys supplied others, and the gateway served altered amounts.

A peer's certificate needed only a valid signature. One of a retired member set must now link by parent hashes to that set's handover, or to the first certificate that the node retains.
The gateway walks back eight certificates at a time, and keeps the hashes. For the latest set the signature still suffices, because forging it takes a quorum of present keys.

A history path would be shorter, but only a node that retains the batch can build it, and released peers have no route for it.

Cost: each such certificate is fetched twice, and 32 bytes of memory. Test: `gateway.RetiredKeysForgeNoPrunedCertificate`.
