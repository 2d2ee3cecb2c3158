# Wake-ups, system calls and bytes of a node

## Problem

With 300 one-thread processes, a node used 5.4 ms of CPU per slot against a goal of 4, and only about half was cryptography.
Loopback traffic was 1.6 MB per slot against a goal of 1.

## Method

Devnets of 13 or 31 processes with the settings of a large one (one thread, timer slack), each in its own network namespace, with
the recorder attached. Variants ran side by side for 20 slots, at idle priority on a loaded machine. Counts come from `perf stat`, `strace`,
`/proc` and the allocation profile, and are per member and slot. **The CPU time of one build varied from 5.0 to 6.7 ms, so no change below
shows a gain in CPU time or in the wait by itself.** The evidence is the counts. None of these figures is from 300 processes.

At the start, with 31 members, a slot took 119 system calls, 36 context switches and 6 page faults: 26 `epoll_pwait`, 22 `read`, 19 `futex`,
10 `nanosleep`, 8 `sendto`, 7 `io_submit`, 7 `io_getevents` and 6 `timerfd_settime`. A node allocated about 100 KB in 600 objects.

More than half of a node's sleeps were those of the runtime's monitor thread. It parks while the process is idle, and the first ordinary system call or cgo call
wakes it: a `futex` wake in the caller's path, then a `nanosleep` and a `futex` wait. Every frame and every timer expiry began with such a call.

## Kept

| Change | Commit | Count | Before | After |
| --- | --- | --- | --- | --- |
| Raw `recvfrom` and `timerfd_settime`; the timerfd is never read | `fbdb62d` | sleeps of the median member, 13 members | 29.3, 26.6, 25.1 | 24.6, 22.8, 20.3 |
| | | of those, the monitor's | 16.7, 14.5, 12.9 | 12.0, 10.1, 8.5 |
| | | the monitor's CPU, ms | 0.54, 0.42, 0.31 | 0.37, 0.28, 0.19 |
| | | system calls, 31 members, one run | 119 | 97 |
| Subscribers are kept in a list | `467c00e` | peer entries read per certificate, from the code | all | those that asked |
| The own VRF proof is verified once per member set | `37034a6` | share of CPU for the own ticket | 3.7% | 2.2% |
| Encoding and hashing use a pooled buffer | `311cd0a` | bytes allocated by the codec | 24 KB | 8 KB |
| `Prefer: omit-seals` | `406af71` | bytes of a batch's events, 13 to 31 members | 2,465 | 1,333 |
| | | loopback KB per slot in all, 13 members | 68, 70, 71 | 51, 52, 57 |
| The evidence deadline is a timerfd | `461445f` | `futex` waits that time out | 0.65, 0.67, 1.05 | 0.13, 0.15, 0.60 |

- The `seal` event repeats the whole certificate that follows it. The Go client derives the seal from the header and discarded the event. A header was chosen over
  a query parameter because released nodes refuse unknown parameters. The recorder sends it too, so traffic figures before and after it count different streams.
- The evidence machine's deadline is 1.5 periods after a pass in the middle of a slot, which is the start of a later slot. Each pass postponed it, but the runtime updates
  a postponed timer only when the old time comes, so two threads woke during the round and did nothing. The trace showed an `epoll_pwait` timeout with no call after it.

## Not kept

| Option | Result |
| --- | --- |
| Wait for AIO through an eventfd in the poller, commit `1c98dba` | Sleeps were 24.6, 22.8, 20.3, 23.9, 24.9, 27.6 without and 22.4, 21.7, 20.4, 21.8, 27.1, 24.0 with it, for about 10 more system calls. It avoids a hand-off between threads, which happens only if a request takes over 4 ms, and at 300 processes it gained nothing either ([round-latency.md](round-latency.md)). |
| Wait for the second log copy first | 31.9 and 34.4 context switches against 35.2 and 33.2. |
| Huge pages for the heap, and for the program text | 5.9 and 6.1 ms of CPU against 6.1, and 4 MB more memory. One run. |
| Profile-guided optimization, from 30 s of 31 nodes | 7.0, 6.1 and 7.0 ms against 6.5, 5.0 and 6.7. It would also rebuild the standard library for each new profile. |

Rejected without a measurement:

- **No failing read after a short one.** `syscall.RawConn.Read` clears the poller's readiness before its first callback, so skipping that read can lose an edge.
  It would need the TLS reader inside the callback. All raw reads together are now 0.9% of the CPU.
- **A raw `io_submit` for writes.** It can block in the file system, and would then stop the voting loop with it.
- **One `io_submit` for both copies.** It saves an entry into the kernel, and none of the file system's or the device's work.
- **More timer slack.** The monitor would sleep through a round, but so would every runtime timer, and a blocked `fsync` would keep the only processor.

## Wrong guesses

- The scavenger was suspected of the page faults. A node makes 0.3 `madvise` calls per slot; the faults are first touches of the heap and of the collector's own tables in a young process.
- Smaller encodings were expected to show in the total allocation. They did not: a changed signer set allocates more for its Miller lines, and these loaded clusters changed it often.

## What is left

Shares of the nodes' CPU with 31 members, before the last change: scheduler and poller 8%, monitor 7%, allocation 6%, sends 5%, receives 6%, AIO submission 4%,
garbage collection 4%, archive writes 3%, the event stream 2%. The monitor still wakes in each phase, because each makes a cgo call.
The recorder spends 15% of its time in its own monitor thread and 18% in the scheduler. It was left alone: its 23 ms per slot are under 1 ms on each of 32 cores.

From frame sizes and 132 bytes of headers and acknowledgement each, a slot of 300 members should now move about 0.8 MB between peers and 0.5 MB to clients. That estimate
misses the goal of 1 MB if event streams count.

## After the redesign for real networks

At 300 processes, the first build with the new engine, transport and services used 5.19 ms of CPU time for each member and slot, against 4.47 for 0fbfac0
(6.53 against 4.75 in an earlier pair). `perf`, `strace` and the round trace gave the causes. Other jobs kept the host's load average between 40 and 400,
so the single changes were measured with small clusters that ran side by side, each node on one thread.

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| Count datagram peers when `/v1/status` is read, not twice in each period | share of a member's profile, 300 members | 8% | not on the voting loop |
| Read `CLOCK_BOOTTIME` once a second; leave no timer for a certificate's own claim | system calls a slot, 11 members | 196, 199 | 139, 137 |
| Those three together | CPU ms, 11 members | 5.90, 5.99 | 5.86, 5.78 |
| Check a single certificate on the voting loop while the node has one thread | CPU ms, 11 members | 5.86, 5.78 | 5.80, 5.70 |
| No link monitor at all, which bounds the gain of running it in passes that happen anyway | CPU ms, 12 members, one run | 5.57 | 5.28 |
| No write of accepted proposals (not kept) | the same | 5.57 | 5.55 |

With all of them, 12 members use 6.49, 5.98 and 6.05 ms, against 6.20, 5.77 and 5.89 for 0fbfac0. A retransmitted vote with a pass of its own costs 3 µs
after the transport (`BenchmarkRetransmittedVote`). The background pacer and the slot-phase windows were deleted with their last users, and not timed by themselves.

Alternating runs of `laketon-lab bench --members 300` for 12 s on that loaded host:

| Build | p50 / p99, ms | CPU, ms | Served | 0fbfac0 just before |
| --- | --- | --- | --- | --- |
| `4ec2c14` | 133 / 191 | 5.68 | 100% | 171 / 281; 5.52 |
| `e04e562` | 445 / 2,873 | 10.02 | **53%** | 127 / 199; 5.16 |
| `1bd11c3` | 112 / 155 | 6.55 | 100% | 99 / 164; 4.79 |

The second run is unexplained; 48 other nodes were started during that pair. The guess was that load inflates the measured round trips, so that members stop treating the network as local. But 48 members on
one core sent no vote as a datagram. In the third run, both sampled members voted in nearly every round. That suggests that the reserves were paused: one phase over 87 ms pauses them for 16 batches.

### On an idle host

The same build was still slower than 0fbfac0 on a host that ran nothing else: a median wait of 65, 66 and 62 ms against 59, 58 and 60. The round trace showed
199 voters in each phase, so the guess about paused reserves was wrong there. Variants of one binary, 12 s each, in the two series with little steal time:

| Variant | Median wait, ms | p99, ms |
| --- | --- | --- |
| 0fbfac0 | 66.7, 62.6 | 88, 83 |
| Unchanged | 66.8, 65.9 | 81, 77 |
| An accepted proposal does not wake the evidence service (kept, on shared hosts) | 62.8, 62.6 | 74, 82 |
| That, and no link monitor | 60.7, 63.3 | 70, 77 |
| Those, every signature check on the voting loop, and the trace on | 62.3, 64.0 | 96, 85 |

The pass between rounds now comes an eighth of a period after the commit, not a quarter. After a commit later than 75 ms, the loop's regular pass at
200 ms had not counted, which could move a garbage collection into the next round. That change was not timed by itself.
