# Voting under a flood of requests

## Problem

In two runs of `time-requests-load` on 300 processes and 32 vCPUs, the phase of 100,000 requests a second missed 12 and 14 of 30 slots,
and refusals took 4.1 and 5.9 s at p99. The limits are 0 slots and 250 ms. Profiles showed three causes: the generator's `connect`,
no priority for voting inside a node, and a host that was 95% busy.

## Priority for voting

The Go scheduler reads the network poller when it has nothing to run, or after 10 ms, and the kernel reports ready sockets in order.
A peer's frame and the slot's timer therefore wait behind every ready client connection, at each step of a round.

| Option | Verdict |
| --- | --- |
| Hold requests while the round is active | Not built. The timer that opens the round is itself behind the backlog, a refusal would wait for the round, and a slow coordinator would control the delay. |
| Admit less when the node is short of CPU | Not built. Refusals alone fill a thread, and a noisy host would cause refusals at a load that the node can serve. |
| Queue client work, and release 16 entries at each poll | Chosen. It needs no signal from the engine, and no thread idles while work waits. |

A goroutine waits for a poll by writing to a pipe and sleeping until that is reported readable. `runtime.Gosched` returns before the poller is read.
Each route, the receipts and the listener have their own queue.

Four members, one of them with 6,000 connections that each send the next request at once, for 10 s. Three alternating runs at idle priority on a shared host.
The wait is the worst member's longest of 22 slots. No run missed a slot. "After" includes the savings below.

| | 1 thread, before | 1 thread, after | 4 threads, before | 4 threads, after |
| --- | --- | --- | --- | --- |
| Wait, ms | 385, 228, 218 | 88, 59, 31 | 61, 54, 33 | 12, 13, 230 |
| Receipts a second | 4,662, 4,568, 4,680 | 4,686, 4,843, 4,809 | 11,422, 11,424, 11,551 | 11,515, 11,635, 11,070 |
| Refusals a second | 5,190, 10,763, 16,420 | 5,423, 7,126, 10,118 | none | none |
| p99 of a refusal, ms | 226, 283, 293 | 521, 631, 465 | | |

The 230 ms is unexplained; the host reported steal time in that run. Four threads were not driven past their limit, because 6,000 connections carry only 12,000 requests a second.
One more pair on one thread gave 546 ms before and 626 ms after, but in the second a cluster of 300 was starting and the member got under half a core.

The priority has a price. A saturated thread answered up to 29% fewer requests, and its refusals took twice as long. The likely cause is that a queued request is touched twice, with a cold cache.

The first version released 16 entries whatever the number of threads, and each queue waited for its own poll. At 300 processes the busiest member then used
1.35 cores with eight threads while its backlog grew. The inferred cause is that on a busy host each poll costs the wake-up of a thread.
A group now has 16 entries for each thread, and the queues share a poll.

On a shared host, an overloaded node took its additional threads at the next event of the voting loop, up to a period later. The overload now wakes the loop,
and a queue of 1,024 counts as one. Neither of these two changes was timed alone.

## The generator

Linux gives `connect` the even ports first. Once they are in use for one destination, each call scans all 14,000 before it takes an odd one; an 8 s stall had 78% system time.
With `IP_LOCAL_PORT_RANGE` the search has step 1: at 15,000 connections a call took 34 µs instead of 3,329 µs.
That at first let the generator take every port, and `bind` to port 0 failed for other programs. It now leaves 1,000.
When no port is left, each call scans them all, so a request past 26,000 connections to one member is `not-sent`. A node accepts fewer with the open file limit of these runs.

Workers went from 32 threads each to 4, and from `GOGC` 500 to 200 to save page faults. Both were too low: for 4 s after the rate jumped, a request that
was not sent had waited 280 to 570 ms at p50, and assists and stack copies were 12% of the workers' profile. They now have 8 threads and 500, and do not shrink stacks.

## CPU for each request

| `BenchmarkVerifyReceipt`, three alternating runs | µs | Allocations |
| --- | --- | --- |
| Parse the JSON, verify, encode twice and compare | 81 to 86 | 128 |
| Verify `encoded`, and compare the text with the one that it yields | 21 to 25 | 106 |
| Also hash tree nodes in a buffer on the stack | 19 to 20 | 54 |

The public client gains all of that. The generator already skipped the parser, and gains less.

Four members at 12,000 requests a second, CPU time in µs for each request with voting included, three alternating runs at a load average of 55 to 113:

| | Nodes | Generator |
| --- | --- | --- |
| Before | 183, 211, 224 | 118, 97, 103 |
| First queues; no JSON parser for receipts and stamp requests; generator reuses goroutines and buffers | 219, 221, 237 | 87, 89, 92 |
| Shared polls; leases without contexts; refusals encoded once; the workers' present settings | 129, 182, 172 | 79, 109, 107 |

The goal was a third less on both sides, and it was missed. The nodes gained about a fifth, and the generator nothing that this noise shows.
In a flooded node, system calls are 27% of the profile and the handlers 35%; most of the rest is `net/http` and garbage collection.

## At 300 processes

With the first queues and 4 threads for each worker, the phase missed 0 of 30 slots, in one run. Refusals still took 4.6 s at p99, and 211,000 of the 1.5 million requests were not sent.
The nodes used 17.8 cores and the generator 9.6. The backlog from the jump in rate, which needs some 50,000 new connections, took about ten seconds to drain.
A run with the present settings had 24% steal time and missed slots in both phases of load, so it shows nothing about them.

Three alternating runs on a machine that ran nothing else:

| | `d51d4e0` | `5e0eb07` |
| --- | --- | --- |
| Slots missed of 30, at 100,000 requests a second | 7, 13, 10 | 0, 0, 0 |
| p99 of a refusal, against 250 ms | 13.6, 8.7, 6.3 s | 2.6, 0.93, 1.3 s |

At 20,000 a second `5e0eb07` answered everything, and its wait p99 was 2.06, 1.66 and 1.52 times the idle figure, against 2.
A second series gave 0, 0 and 4 missed slots on `5e0eb07`, and none on `1031be4`, with refusals of 8.7, 1.8 and 2.9 s against 1.1, 2.1 and 2.7. On another host `1031be4` missed 9, with 0.2% of the CPU stolen and 457,000 requests not sent.
So the priority makes a collapse rarer, and does not exclude it. The generator shares the 32 vCPUs, so a refusal's time includes the generator's own backlog.

A limit of the queues: beside a goroutine that never blocks, on one thread, each releases only about 400 requests a second, and 48 if their bodies are large.

## One node on four cores

`BenchmarkOverload` offers time requests at a fixed rate for 8 s to a real process on four cores, whose vote every batch needs. Latency counts from when a request was due.
The host had 32 vCPUs and a load average of 50 to 1,000, and most runs had a raised priority. So CPU figures are usable, and latencies are rough. Cells are single runs.

```sh
go test ./internal/api -run '^$' -bench Overload -benchtime 1x -node-binary "$PWD/laketon" -overload-prefix 'taskset -c 0-3'
```

At 48,000 a second, system calls were 28% of the profile, garbage collection 21%, and parsing 13%. Deciding to refuse was under 4%.

**Refusing before `net/http`.** A connection now answers a plain HTTP/1.1 time or stamp request over the limit with stored bytes. At 48,000 a second on 6,000 connections:

| | Cores | Refusal p99, ms | Receipt p99, ms | Longest wait, ms |
| --- | --- | --- | --- | --- |
| `0fbfac0` | | none, because every connection waited | 23,989 | 24 |
| Refusals in the handler | saturated | 1,692 | 2,189 | 58 |
| Refusals in the connection | 3.1 | 446 | 854 | 43 |
| The same without the queues | 2.4 | 317 | 749 | 70 |

**The queues stay.** They may cost a fifth of the CPU. But when clients opened a connection whenever none was idle, the longest wait at 48,000 a second was 99 and 84 ms with them,
and 201 and 908 ms without; that last run alone missed slots, 3. They also keep HTTP/2 input from outrunning [the memory budget](api-memory.md).

**Late refusals.** At 16,000 a second the node used 2 cores, yet refusals over HTTP/1.1 took 200 to 250 ms at p99 in every version, against 43 and 47 ms over HTTP/2.
The protocol was not the cause. The HTTP/1.1 clients had 64 addresses, which displaced each other's waiting requests at the limit. Displacing now needs a factor of two.
Alternating runs gave 211 and 217 ms before, and 128, 563 and 127 ms after.

The target of 100 ms is therefore missed over HTTP/1.1 on this host. The 563 ms run shows what breaks next. Only about 1,100 connections are left for refusals, which is 70 ms of arrivals.
After a longer pause, clients open more, the node closes those at once, and the storm sustains itself: 18% of that run's requests lost their connection, and 40% at 48,000 a second (4 and 25% with `0fbfac0`). Voting was not affected.
Untried: admitting fewer waiting requests while connections are being closed.

## Where a refusal waited

The busiest of 300 members gets 16,000 of 100,000 requests a second. A lab run of four members with `"zipf_exponent": 30` gives one member that rate, and `--laketon` can name a script that pins it.
On four idle cores, `21f36e5` met the target with 35 ms. On two it failed as it had on machines: a tenth to a fifth of the requests had no answer, and the kernel counted listen overflows.

Admission was not slow. Each HTTP/1.1 request needs a connection, and the memory budget held about 6,200 of those of `net/http`, of which 5,120 waited for a receipt. Any delay over 70 ms therefore made clients
connect anew, and a collection or the receipts of one batch could take that long. The node closed those connections unanswered, or the accept queue overflowed and the client repeated its SYN after 1 s.
In the profile of such a run, garbage collection was 23%, parsing 10%, and accepting and closing 10%.

| Change | Reason |
| --- | --- |
| Plain time and stamp requests are served, not only refused, below `net/http`, which sees a connection only from its first other request | One goroutine and a buffer of 1 KiB, so all 8,192 connections fit. Admission, parsing and encoding are those of the handlers. The price: a client that disconnects keeps its lease until its receipt. |
| The last 512 connections answer one request with 503 and close | An answer instead of a reset. |
| A new connection near the limit evicts one that has been idle for 1 s; similar addresses no longer displace each other's | A client's pool keeps its peak size, and the newest connection usually carries a request. Both were reasoned, not timed. |
| Raw system calls in the node and the generator | An ordinary one wakes the runtime's monitor thread. |
| [Rare collections](api-memory.md#a-soft-memory-limit) while memory is free | They fell from 21% of a one-core profile to under 9%. |

16,000 requests a second for 5 s from a standing start, with other jobs on other cores. No run missed a slot.

| Cores | Version | Refusal p99, ms | Unanswered | CPU over the run, cores | Peak MB |
| --- | --- | --- | --- | --- | --- |
| 4, for 8 s | `21f36e5` | 35 | 0 | 1.57 | 276 |
| | the first three changes | 4 | 0 | 1.12 | 121 |
| 2, alternating | `21f36e5` | 246, 287, 295 | 10%, 21%, 16% | 1.16, 1.35, 1.23 | 281 to 308 |
| | all | 26, 16, 26 | 0 | 0.65, 0.62, 0.60 | 181 |
| 1 | the first three changes, under `perf` | 1,311 | 0 | 0.65 | 153 |
| | all, the first under `perf` | 152, 213 | 0 | 0.54, 0.49 | 145 |

A request now costs about 45 µs, of which the kernel's `send` and `recv` are almost 40%.

`time-requests-load` with 300 processes. A short run has 10 s of each rate. The first three rows ran at least partly under `perf`.

| Version | Run and host | 20,000 a second: p99, slots missed | 100,000 a second: slots missed | p99 of `overloaded` | Unanswered or not sent |
| --- | --- | --- | --- | --- | --- |
| `21f36e5` | short; 400 runnable threads of other jobs | 1,212 ms, 0 | 8 of 20 | 3.5 s | 41% |
| all but the final collector | short; the same, up to 22% steal | 786 ms, 0 | 5 of 20 | 7.3 s | 32% |
| all | short; idle | 655 ms, 0 | 0 of 20 | 209 ms | none |
| all | full; other jobs on 10 cores | 705 ms, 0 | 0 of 30 | 623 ms | 0.2% |
| all | full, twice; load average over 400, up to 12% steal | 2.7 and 1.9 s, 37 and 9 of 60 | 13 and 16 of 30 | 13 and 12 s | 14 and 31% |

The idle host was three quarters busy at the high rate, and the generator was almost half of the profile. So the scenario needs the whole host, and the changes show no gain on one that is already full.
The full scenario has not run on an idle host, and `scale-request-overload` has not run on machines again.

What breaks next is the jump in rate, when every request needs a new connection. From 0 to 48,000 a second on four cores, all were answered, but the accept queue of 2,048 overflowed and the refusal p99 was 1.1 s.
A longer queue costs kernel memory that the budget does not have. The generator also ties a request to its own `connect`, where `http.Transport` would take the first connection that becomes free; that was left as it is.
