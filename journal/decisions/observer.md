# A keyless observer

## Problem

Clients and regulators could follow the chain only through the process that holds a member's keys, and history had no backup but a stopped node's directory.

## Following sources

The client's failover reads one node at a time, and notices a silent one after 2 s. The observer instead reads all
sources at once. That costs one signature check for each source and batch, and makes a fork visible, because every copy meets the archive.

The first version had two faults, which a model's review found. Both have a test.

- Sources took turns of 10 s at every gap, so a faulty one could hold the gap-free event streams after each reconnection of the honest one. Short gaps are now fetched from all at once. Long ones keep the turns, which avoids verifying a whole history once for each source.
- A proof counted whenever its member set was the latest known. A source could withhold a handover and accuse a member with leaked keys. The members' expiry rule now applies, and it needs a header less than a day old.

## Time and stamps

| Option | Outcome |
| --- | --- |
| Forward each request | Not built: a source would see 20,000 requests a second. |
| Stamp the tree's root as a digest | Impossible: only a leaf of the root kind links two paths of a receipt. |
| A new route that stamps a root | Chosen. Receipts and verifiers are unchanged. |
| Forward single nonces to sources without that route | Not built: without the observer's random leaf, a source can answer a repeated nonce with an old receipt. |

## Wrong guesses

- The limit on waiting requests followed the open file limit, as on a member. With 20,000 descriptors it was 12,180, which 20,000 requests a second reach. HTTP/2 needs no descriptor for each, so it is now 16,384.
- The benchmark first ran the members inside the load generator's process, and the cluster stalled.
- Importing history seemed enough after every member has lost `data/`. That directory also holds a copy of the vote log, so they need `recover` as well. With only the archives lost, they resume unaided.

## Cost to a member

Request metrics add about 150 ns to a request, and 75 to 100 ns to an early refusal, with no allocation.

## Capacity

[The first figures](../measurements/observer-load.md) missed the target for subscribers. 0.57 cores for 20,000 deliveries a second is 29 µs
each, or 72 ms for one batch on four cores; 50 ms needs under 20 µs. A third run, at normal priority and a load average
of several hundred, had a p99 of 373 ms. None of these runs had an idle machine.
