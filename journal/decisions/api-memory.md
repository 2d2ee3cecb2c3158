# One memory budget for HTTP clients

## Problem

One client with 100 HTTP/2 connections, each with 4,096 requests whose responses it did not read, took a node past 2 GiB.
Every stated limit held. They were limits on counts, and their product was not limited.

## Options

| Option | Verdict |
| --- | --- |
| Lower the counts until the worst case fits | Not built. An HTTP/1 header of 12 KiB becomes about 200 KiB of map entries, and a send buffer holds megabytes. A few hundred connections would fit. |
| Account in a handler wrapper | Not built. By its source, `net/http` answers a malformed HTTP/2 request without a handler, and blocks on flow control after a handler has returned. |
| A soft memory limit of the runtime | Not built. The memory is live, so the collector would only take the voting loop's CPU. |
| Account below `net/http` and above TLS | Chosen. A connection pays for input before the server sees it. For HTTP/2 that needs only the 9-byte frame headers. |

## What failed

`TestNodeVotesUnderMemoryLimit` adds the kernel's socket memory to the resident size, because a container's limit counts both.

1. The first version had one budget of 256 MiB for heap and kernel, and charged a receive buffer only once a client had pipelined. It grew by 656 MiB, of which 443 were sockets.
   Input accumulates in the kernel while a connection waits for `accept` or for its turn, where no read shows it. The runtime also keeps freed pages,
   so the heap's peak under one load added to the kernel's under the next. Now the two have separate limits. A socket starts with a receive buffer of 5 KiB,
   and needs a lease for more. The sockets' peak fell to 63 MiB. An upload of 69 kB still takes 5 to 9 ms on loopback, parsing included; it was not timed over a distance.
2. HTTP/2 input was paced by bytes. A request can be 20 bytes, so requests were parsed several times faster than handled. A turn now also counts streams.
3. Each request for a page file copied it: 130 kB for the largest. Lists of receipts grew by doubling.
4. A revoked lease is free at once, but its goroutines are not, and behind pipelined input `net/http` does not notice that a socket was closed.
   This was found by reading. A reset now cancels the connection's requests, and their memory counts until they end.

## Result

A node on four threads under `RLIMIT_DATA` of 512 MiB, whose vote every batch needed, got 16 kinds of input and their mix from 16 addresses: up to 81,920 connections or 819,200 streams of a kind.
The host was shared and overloaded. A control group was not used.

| | Largest growth, sockets included | Missed slots | Longest wait |
| --- | --- | --- | --- |
| `0fbfac0` | | stopped voting during the first kind | |
| clear text | 313 MiB | 0 | 153 ms; 326 ms in the run before |
| TLS, three runs | 241, 338, 350 MiB | 0, 9, 0 | 192, 5,033, 116 ms |

In clear text, another address got 357 of 367 new connections answered within 500 ms.

The gap of 5 s is unexplained. The node answered all 108 probes of that phase, and builds shared its disk, so a slow sync is a guess. A failing run now prints the sync times and the node's log.
The largest growth came from large headers after all other kinds. Its resident part, 341 MiB, exceeds the heap's share of 260, probably by fragmentation; the sockets then used 9 of their 140.

## Cost

The limits on streams and on waiting time requests fell from 24,576 and 8,192 to 5,120. Offered 16,000 time requests a second, a node answers 10,240 instead of about 14,000.
Most of a waiting request's 32 KiB is two goroutines and three buffers of `net/http`.
With the runtime's default, garbage would double the heap, so the collector runs four times as often above 64 MiB. It is then about a fifth of an overloaded node's profile.

## A soft memory limit

The test came to peak at 348 MiB in clear text, and at 372 and 379 with TLS, against 400. The guess of fragmentation was only part of it. The runtime's memory classes, logged five times a second, showed three causes.

1. **The end of a load.** `GOGC` went back up as soon as the leases fell, but the runtime still applied it to the live heap of the last cycle. The next, light load then grew the heap past any earlier peak.
   A trial with four levels of `GOGC` up to 300 made that plain: a goal of 453 MiB with 6 MiB leased, and a peak of 385.
2. **A subscriber's stack.** `net/http` encodes a response header in a frame of 2.8 kB, which took the handler's stack to 16 KiB for the whole stream. That was 40 MiB that no lease covered. A short-lived goroutine now sends the header.
3. **Header fields** were charged 128 bytes. `net/textproto` assumes 200.

From 8 MiB of leases, the runtime now has a soft limit of the node's own memory plus 9/8 of the heap's budget, and three times its `GOGC` below that. The limit also makes it return free pages.
It never falls under 9/8 of the memory in use, which answers the objection in the table above. It ends 5 s after the load, with a collection.

| Largest growth, MiB | Clear text | TLS |
| --- | --- | --- |
| Before | 348 | 379 |
| The limit alone, on a starved host | 356 | |
| Also the smaller stack and the larger charge, on a busy host | 313 | 285 |
| The same on an idle host, with no slot missed and a longest wait of 149 ms | 315 | 282 |

The runs with 356 and 285 failed the test's limit on the wait, at the lowest priority and load averages near 200.
The price is resident memory under a moderate load: an observer at 20,000 requests a second holds 627 MiB instead of about 370.
