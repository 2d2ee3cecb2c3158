# The cost of an observer's events and receipts

## Problem

On four cores, 10,000 subscribers got an event at a p99 of 90 and 176 ms, against 50. 20,000 time requests a second took 3.7 cores, with a p99 of 1.8 and 5.2 s,
and 100% and 97.6% were answered. Both loads together gave events at 301 and 418 ms, and 98.6% and 65.8% answered.
Those runs had a busy host, and the load generator and the members could run on the observer's cores. The benchmark now pins them to the other cores.

## Receipts

In a profile on one core, system calls were 20%, garbage collection 9%, stack growth 6%, and the handlers 16%; these overlap. Most of the rest is the HTTP/2 server of `net/http`.
Two costs were avoidable:

- The collector went to `GOGC=25` from 64 MiB, a threshold meant for a member's 208 MiB. It now follows the listener's limit: 960 MiB of an observer's 2 GiB. The price is resident memory.
- `net/http` flushes whenever its write queue is empty, so a response's headers and body can cost a system call each. From 16 open streams, a connection now holds up to 16 KiB for 4 ms.
  The price is that delay, also for an event stream on such a connection.

20,000 requests a second on four cores, over 64 HTTP/2 connections, for 4 or 5 s. The versions alternated.

| Version | CPU for each request, µs | Cores | p99, ms | Resident MiB | Answered |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 206, 196, 230 | 3.4, 3.5, 3.8 | 1,106, 795, 1,427 | 273, 291, 297 | all |
| The collector's threshold, one run | 173 | 3.0 | 998 | 440 | 99.8% |
| Also coalesced output | 141, 167, 171 | 2.5, 3.0, 3.1 | 877, 746, 808 | 383, 355, 366 | all |

Each option alone, at 1,250 requests a second on one core that the generator and the members shared, at a load average near 200. The observer's fixed costs are included.

| Option | CPU for each request, µs | Verdict |
| --- | --- | --- |
| Unchanged | 291, 290, 296 | |
| Coalesced output | 256, 240, 256 | Chosen |
| Also a read buffer of 1 KiB | 264, 254, 259 | No gain |
| A later series: `GOGC=25` | 301, 266, 336 | |
| `GOGC=100` | 248, 274, 221 | Chosen |
| `GOGC=300` | 238, 195, 200 | Not chosen: 60% more memory, and two of these runs had a backlog |

## Events

The roofline is one `write` for each subscriber. A bare loop on four cores wrote 2,000 bytes to each of 10,000 loopback sockets in 28 to 30 ms, and once in 48: 12 µs each.
Readers with a goroutine for each socket, like the benchmark's, had them at a p50 of 17 ms and a p99 of 46 ms. So such a generator can keep up.

The observer needs 26 to 29 µs. Of a subscriber's loop, `write` is 58%, and over half of that is the receiving side of loopback. The write deadline and the `ioctl` for the send queue are 9% each, and `select` is 8%.

| Option | Result |
| --- | --- |
| The collector's threshold, on four cores | p50 / p99 of 45 / 177 ms before and 36 / 69 ms after, one run each; 79 / 129 ms after, under `perf`. The host's other load fell meanwhile, so this shows no gain. |
| The same with 2,500 subscribers on one core | 0.16, 0.19, 0.12 cores before; 0.18, 0.18, 0.13 after |
| Also no write deadline and no heartbeat timer, as an upper bound on cheaper timers | 0.16, 0.20, 0.15 cores. The guess that timers matter was not confirmed. |

### A broadcast

Up to one worker for each thread now writes the latest batch to every HTTP/1.1 stream that lacks only that, as a chunk that is framed once. The write is raw and never blocks.
What the kernel does not take stays with the socket, below TLS, and the stream's own goroutine is woken for it, as for replay, claims and heartbeats. Hijacking was not needed.

10,000 subscribers on four cores that ran nothing else. The changes add up, and the unchanged version alternated with them.

| Version | p50, ms | p99, ms | Cores |
| --- | --- | --- | --- |
| A goroutine for each subscriber, `21f36e5` | 42, 39 | 83, 73 | 0.59, 0.56 |
| The broadcast | 24, 24 | 50, 52 | 0.53, 0.54 |
| One heartbeat ticker for all streams | 22 | 43 | 0.34 |
| Receipts wait for a broadcast, which is idle here | 24, 23, 22 | 52, 43, 41 | 0.37, 0.35, 0.34 |

The first version gave each stream a ticker, guessed to be free. Its 4,000 scattered wake-ups a second cost half as much as the writes.
A broadcast lasts 35 to 43 ms, or 16 µs for each subscriber, against the bare loop's 12. Four fifths of it are the kernel, which on loopback also receives the event and wakes the reader.
A run has about twelve events, so its p99 is nearly the end of the slowest one.

With 20,000 time requests a second over HTTP/2 as well, one run each. All were answered.

| Version | Event p50 / p99, ms | Receipt p99, ms |
| --- | --- | --- |
| The broadcast | 58 / 250 | 1,041 |
| Receipts wait for it | 52 / 91 | 840 |
| Bulk input waits too (chosen) | 46 / 71 | 842 |

Both loads together still miss 50 ms: the broadcast alone needs four cores for 40 ms, and HTTP/2 takes almost three. A busy HTTP/2 connection's refusals can now be one broadcast later; those over HTTP/1.1 do not wait.
HTTP/2 subscribers keep a goroutine each, because `net/http` owns their flow control. Neither they nor TLS were timed.

## A member's refusals

A member coalesces too. One pair of runs of `BenchmarkOverload/http2/rate=48000`, with a generator that was not pinned, gave 55 s of CPU time before and 41 s after.
Refusals took 9.9 and 5.1 s at p99, against 100 ms, and no slot was missed. The faster run refused more, 68% against 56%, which explains part of its saving.
At about 105 µs each, 48,000 requests a second need five cores, so the backlog grows on four. An HTTP/2 refusal still passes through `net/http`. HTTP/1.1 has [its own path](../decisions/request-overload.md).
