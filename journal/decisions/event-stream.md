# Event stream without queues

## Problem

The wait ends when a client holds the certificate, so the event stream is on the measured path. A subscriber that does
not read must not slow a round, and a healthy one must see no gap, also when the node itself skipped ahead and fetches
the missing batches later.

## Options

1. **A bounded queue per subscriber.** Not built. The voting goroutine would do work per subscriber, and a full queue
   would force a disconnect. Replay and back-fill would still need a second path that reads by batch number.
2. **A position per subscriber** (chosen). The voting goroutine stores the certificate in a ring of 256 and replaces an
   immutable snapshot. Each subscriber reads its next batch from the ring or the archive, and otherwise waits for the
   snapshot's channel to close. Live delivery, replay and back-fill are one loop. The first subscriber encodes the event
   (8 to 9 µs), and the others share the bytes.

Closing the channel is not free: it makes every waiter runnable before it returns. `BenchmarkFanOut` with 5,000
subscribers in the server's process, 4 cores of a shared machine, 30 events per run, variants alternated:

| the channel is closed | time in `PublishCertificate` | until the last subscriber has read |
| --- | --- | --- |
| by the caller | 2,960, 2,748, 2,596 µs | 43.5, 44.1, 40.9 ms |
| by a new goroutine (chosen) | 22, 26, 27 µs | 40.0, 38.6, 45.8 ms |

With one subscriber the variants were within noise (97 to 136 µs and 112 to 121 µs until it had read).

Live events now reach HTTP/1.1 streams through [a broadcast](../measurements/observer-load.md#a-broadcast), which advances the same positions.

## Wrong guess

The connection limit began as a constant, 32,768. The benchmark was written for 10,000 subscribers, which needs more
descriptors than the machine's limit of 20,000 when both ends share a process, and it did not complete. So the constant
was above the file limit, and API clients could have taken the descriptors that peer links and the archive need. The
default is now a fraction of the file limit. 10,000 subscribers remain unmeasured.

## Detecting a stalled node in the client

A timeout that any received byte resets lets a faulty node hold a client with heartbeats. One that each certificate
resets lets it send one certificate per timeout, so the client falls behind without bound. `Watch` instead extends its
deadline by the certified time that each certificate adds, capped at the timeout. `TestWatchFailsOverFromStalledNode`
covers all three kinds of node: silent, heartbeats only, and slow.
