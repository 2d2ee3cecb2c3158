# A POST answers at finality

## Problem

A 200 meant that the entries were on one gateway's disk. A script that posted 10,000 entries of 2 kB, killed the gateway and removed its disk
lost 8,991 of them. A later payment overtook them, and no log line, status or metric showed a loss. Acknowledgement was 14 times as fast as
finality, so a busy firm always had seconds of payments exposed. The same script now loses 0 of 10,000.

## Options

| Option | Why not, or why |
| --- | --- |
| Document the limit, as before | Every application had to implement recovery, and the documented client pattern could not detect the loss. |
| Replicate the queue to a standby | It needs a second gateway at every firm, and a lease. Not built. |
| Answer at an availability certificate | Its honest holders need not include any peer that a successor asks. Not built. |
| An optional `wait=final` | The default would still lose payments. |
| **Answer at finality by default** | Chosen. It needs no disk for the queue, so it also holds on lanes. A sequential poster falls from about 500 requests a second to 1 or 2. |

## Rules

- **200 is only for final entries that are in the gateway's own stream,** with the posted data. A second gateway can deliver a pending key with other
  data, which removes it from this queue, so a waiting request keeps a fingerprint of each entry's data and answers 409 on a difference.
- **`after` is checked under the lock of the append.** The wait for it, 5 s, is outside the queue. A queue that is emptied in between refuses the request.
- **The queue keeps only the id of a request.** A waiter looks its key up after each removal. A key that is neither pending nor final ends the wait with 503,
  so the end of a lane's generation only has to empty the queue.
- **Waiters have their own limits:** half of the connections, 262,144 entries, and 20 s. They return their body's memory once queued. With the shared
  budget, a backlog would have refused `GET /v1/queue`, which an operator needs just then.
- **A stop first answers the waiters,** for at most 1 s.

## A repeated key breaks `after`

The first design let each request name its predecessor's last key. If an application sends a key again, as after a duplicate from upstream, that key is
already final or pending. The next request then passes at once, and overtakes the other entries of its predecessor. No fault is needed, only a small request that arrives before a large one.

| Option | Result |
| --- | --- |
| State it as a precondition | An idempotent API invites repeated keys, and the violation is silent. |
| **Request ids** | Chosen second. Exact, but the gateway must remember them, and forget them when it discards entries. |
| Send the next request only once this one is queued | `fetch` cannot see an informational response. Not built. |
| Look the last key up before the first transmission | Chosen first, with one GET for each request. It [missed a key that arrives after the lookup](../bugs/shared-key-lets-request-overtake.md). |

## The producers

They handle answers in order, and after any failure send all unanswered requests again. The first has no `after`, so some request can always proceed.
The number in flight halves after `overloaded`, `not-final` or `predecessor-unknown`, because waiting successors could otherwise keep the memory that their predecessor needs.

`firstAttemptBatch` is a required argument of each entry. A producer could advance it from its answers, but only if a restarted application repeats
its entries in their first order and at once. A wrong guess pays twice, so it infers nothing.

## Checks

`gateway.ProducersKeepEveryAnsweredEntryOnceAndInOrder` runs two producers against real gateways in simulated time. Each history has a restart, a lost disk, an old disk,
a takeover, a lost gateway and a restart of one application, while POSTs are reordered and 2% of them or their answers are lost. 100 seeds had no violation, nor had 50 on lanes.

| Mutation of the Go producer, while it looked keys up | Failing histories of 4 | `client.ProducerKeepsOrderWithRepeatedKeysAndEmptiedQueues` |
| --- | --- | --- |
| no `after` | 4 | fails |
| no lookup of the last key | 3 | fails |
| no search of the requests in flight | 0 | fails |

On real processes, the TypeScript and the Go producer each sent 20,000 entries of 2 kB through a SIGKILL and a removed disk. Another firm's stream had all 40,000 once and in order.
On lanes the same held for 60,000 each.

## Speed

All figures are entries a second, as the range of three alternating runs. They are from 3 cores of a host with a load average near 100, so they are noisy.

**Against a server that answers at once,** with 400,000, 60,000 and 8,000 entries. This isolates the client.

| Client | 200 B | 2 kB | 16 KiB |
| --- | --- | --- | --- |
| TypeScript on Node 20, a hex string for each entry | 73,000–77,000 | 9,700–10,600 | 1,230–1,340 |
| TypeScript, hex written into the body | 159,000–171,000 | 31,000–37,000 | 4,000–5,200 |
| Go, `encoding/json` | 299,000–359,000 | 75,000–85,000 | 10,100–11,400 |
| Go, hex appended to the body | 345,000–418,000 | 103,000–118,000 | 14,900–19,800 |

The worst gap was TypeScript with large entries: 8 times slower than Go, and below the 15,000 entries of 2 kB that one firm should reach.
Node 20 has no native hex for a `Uint8Array`, and the library also runs in browsers, so it cannot use `Buffer`. The hex loop and the garbage collector are still its largest costs.

**Against one gateway of four,** with `max_batch_mib` 64, all processes on those 3 cores, and 100,000, 15,000 and 2,000 entries. The time includes the last entry's finality.

| Client | 200 B | 2 kB | 16 KiB |
| --- | --- | --- | --- |
| Python, one request of 1 MiB or 4,096 entries after another | 4,010–4,070 | 500–507 | 62–63 |
| Python, 32 such requests with `after` | 32,000–44,000 | 4,700–7,000 | 917–925 |
| Go producer | 33,000–43,000 | 4,300–7,800 | 800–1,070 |
| TypeScript producer | 37,000–41,000 | 2,600–6,200 | 680–1,010 |

Pipelining gains 8 to 15 times. The pipelined clients do not differ beyond the noise, because the data plane limits them. No run repeated a request.

## Open

- No simulated history ends a lane's generation in a running gateway, as a key rotation does. [Real processes](independent-check-of-entries.md) did.
- The timings are not from lanes.
- One gateway holds 1,024 waiting requests, so concurrent posters of single entries reach about 1,000 a second. More needs HTTP/2 or a streaming request.
- A backlog of over 20 s makes a producer upload its unanswered requests again.
- The simulated histories stop a gateway gracefully, which leaves the files of a kill but also informs waiters and peers.
