# A node answered as current after a short pause or a heal

Found by models testing the API and the history. After a pause of 4.5 s, or when a partition healed, a node called an old batch the latest and answered 404 for certified ones.

## Cause

A node was current unless it had noticed a fault. The engine notices only pauses above 5 s. Isolation ended with the first links or replies, before the catch-up.
Any certificate counted as recent when it arrived, also one that had waited in a socket buffer.

## Fix

A pause of three periods (at least 1 s) or an isolation leaves the head unconfirmed. API goroutines detect the pause themselves, from the age of the status snapshot.
The head is confirmed by a certificate with a recent certified time, or by `n - q` peers that report no later batch in answer to a request sent after the fault.
A health report carries the batch in the existing progress field, so the wire format is unchanged. A peer that has been ahead for 1 s counts like a silent one.
A false claim therefore does no more harm than silence.

The age of the head alone would end the leaderless reports of a real outage. Continuous reports from `n - q` peers would add all-to-all traffic to every stall.
A first version let a recent certificate end the isolation before its sync, which gave one stale answer in some heals. The head now counts once it is delivered.

## Limits and cost

- A peer of an earlier release reports batch 0, and confirms any head while it can vote.
- Liars can deny later batches. With 4 members, one liar beside a partitioned node looks like 2 of 4 running. With 300, the 99 liars need an honest member that is also cut off.
- An unconfirmed node asks all peers once a second. A standby has no peers, so with a clock that is over a second ahead it answers 503.

Tests: `node.NodeIsNotCurrentAfterShortPauseUntilPeersReport`, `node.NodeIsNotCurrentWhilePeersReportLaterBatches`, `node.OnlyADeliveredRecentCertificateEndsAnIsolation`.
