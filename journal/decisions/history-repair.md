# Repairing history

## Problems

1. Only the newest gap was fetched, from its newest batch. With batch 500 lost everywhere, batches 1 to 499 were never fetched, and nothing reported it.
2. A fetch asked for 1,024 batches and timed out after a period. At 1 Mbit/s the node asked again for what was in flight, received 7 MB for 1.7 MB of history, and fell 60 batches behind.
3. A server divided its budget among all members, idle or not. A lone requester got 3.7 batches a second.

## Request size

| Option | Verdict |
| --- | --- |
| A longer timeout | Ends the duplicates, but one response of 256 batches still occupies 1 Mbit/s for 1.2 s (computed). |
| A configured rate | No default is right for both 1 Mbit/s and 10 Gbit/s. |
| **Size requests by their delay** | Kept. One request is in flight, and its transfer time is held near a sixteenth of a period. |

Behind a real 1 Mbit/s token bucket, a node fetched 2,950 batches in 13.5 s, received 1.54 MB in all, and was never a batch behind. On a modelled link, the longest
queue was 62 ms at 1 Mbit/s and 31 ms at 10 Mbit/s, with 0.05% and 2.7% of duplicates.

The cost: a request has at most 256 batches instead of 1,024, so the fixed part of a batch verification, one Miller loop for each member, is shared by fewer.
A window that large would need 160 Mbit/s.

## Below a lost batch

A server that lacks the requested batch answers with the next one that it has. A requester of 0fbfac0 treats that as an empty answer, so no new message was needed.
Searching for the end of the hole from the requester's side works with old servers too, but misses a stored run between two holes.

The requester uses such an answer only after every linked peer has failed to supply the newest batch. Otherwise Byzantine peers could split the archive at will.
No stored child authenticates the batch, and the keys of a retired member set may have leaked. For such a set the requester restarts from a handover that it trusts, and
takes the batches between that and the hole only once `f + 1` current members have sent the same header. If fewer members hold them, they stay a reported gap.

## Serving

Each member keeps a small budget of its own, for the gaps that subscribers wait for. Other requests wait in order for a shared 4,096 batches a second, instead of being dropped.
A lone requester gets all of it, on a simulated clock. Ten years would then take 43 hours from one archive, if the link and the requester's signature checks keep up.
