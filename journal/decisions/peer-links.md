# Peer links

## Problem

300 members need 44,850 authenticated, encrypted links, and 1,000 need 499,500. On a test machine all of them share 32
cores, with about 50 MB and 1.5 ms of CPU per slot left for each node's networking. A coordinator sends one payload to
every peer three times a slot. Up to 99 peers may flood, stall or disappear.

## Measurements

All on a 32-core AMD EPYC virtual machine, Linux, Go 1.26.8. Other jobs were running (load average 9 to 14), so
timings are noisy. The multi-process rows are single runs of a throwaway program that contained only the mesh, with
`GOMAXPROCS=1`; the others are the benchmarks of `internal/transport`, run with `-cpu 1`.

| Measurement | Result |
| --- | --- |
| `Send` of 640 bytes to 299 peers on loopback | 1.96, 2.41, 2.20 ms |
| Heap and stack per link end, including a share of the mesh | 16.7 kB |
| 300 processes started together: all linked after | 3.4 s, 52,250 handshakes, no down report |
| 300 processes: largest RSS | 20 MiB |
| 300 processes: mean CPU per node for a slot of three 640-byte fan-outs with 100-byte replies | 0.65 ms |
| 1,000 processes started together: all linked after | 40.8 s, 621,586 handshakes, 263 down reports |
| 1,000 processes: largest RSS | 48 MiB |

The 263 down reports at 1,000 occurred on a saturated machine, and every link was up at the end. Their cause was not
determined.

Partitions: six processes in two network namespaces, every pair sending each 50 ms, with packets dropped silently by a
wrong static neighbor entry. The table gives the time from healing until the last of 18 directed pairs carried a frame.
A 5-minute partition was not measured. After 2.5 s a busy link is closed and the redial cycle has no backoff, so
the duration should not matter.

| Partition | 2 s | 8 s | 13 s | 20 s |
| --- | --- | --- | --- | --- |
| Both directions | 895 ms | 737 ms | 458 ms | 276 ms |
| One direction | 913 ms | 674 ms | 945 ms | 721 ms |

## Which links return first

`split-partition` (two halves of 150, no quorum) allows 3 s from the heal, and took 2.5 and 3.1 s. In another run a stall outlasted its heal by 7.5 s.
Redials are spread over up to 10 s, so that 22,500 handshakes cost no slot, and their order was random. A coordinator with half of the members needs a third
of its missing links. While `f` members are silent it needs nearly all of the honest ones, which takes the whole 10 s. The simulator had hidden this: it restored every link within 50 ms.

`TestRoundsResumeBeforeMostLinksAreRestored` now restores each link at the earlier of two uniform times within 10 s, with 1 ms for a handshake. The table gives the time in seconds until
every member that is not silent has a new batch: minimum to maximum of 20 seeds at 90 members, with the silent members chosen by id. "Backoff" begins the partition with timeouts of 2 s.

| Variant | Halves | 30% cut off | Halves, `f` silent | and backoff | and 80 ms round trips |
| --- | --- | --- | --- | --- | --- |
| before | 1.49 to 3.05 | 0.40 to 0.77 | 5.6 to 12.3 | 6.3 to 14.9 | 7.0 to 12.4 |
| resending and backoff reset | 1.19 to 2.75 | 0.37 to 0.77 | 6.2 to 11.2 | 6.2 to 11.2 | 6.9 to 17.2 |
| coordinators first | 0.18 to 0.67 | 0.32 to 0.68 | 0.38 to 0.95 | 0.33 to 4.34 | 0.61 to 5.11 |
| coordinators first and backoff reset (chosen) | 0.18 to 0.67 | 0.32 to 0.68 | 0.38 to 0.95 | 0.33 to 0.65 | 0.61 to 1.41 |
| all three (`50a64a0`) | 0.11 to 0.28 | 0.20 to 0.56 | 0.25 to 2.65 | 0.32 to 0.87 | 0.42 to 1.20 |

- **Coordinators first.** Ordinary redials reach a member about every 25 ms, so any new link serves as the signal of a heal, and a partition costs no additional SYN. The engine then names
  the next coordinators, and `RequestLink` adds an attempt for each that was unreachable. It cancels no pending attempt, which would starve a path whose round trip exceeds the request interval.
  At 300 members, halves needed at most 1,274 requested handshakes of 22,500.
- **Backoff reset.** The first round after a heal often fails, because its anchors are spread over the coordinator's handshakes, and that cost a 2 s timeout. The first form looked only at the
  round in which the link arrived. It gained nothing, so the outage is now remembered for the batch: a member may get the skip certificate from its own side before it has a new link.
- **Resending** the skip vote, anchor, skip certificate or status on a new link was a wrong guess. It gains about 0.1 s in most cases, but a skip certificate then forms before the next coordinator has its links. That
  loses a round, and in the slowest seeds silent coordinators followed.

Real processes, `split-partition`: 0.62 s at 300 members (one run). At 40 members on a busy machine, alternating, 0.56, 0.57 and 1.00 s before, and 0.21 (with resending), 0.20 and 0.29 s after.

What remains: consecutive silent coordinators cost their timeouts, heal or not. One of eight seeds at 300 members with 80 ms round trips had five, and took 5.6 s. The test therefore silences every third member of the
coordinator order. After a long partition of a minority the links are a small part; the rest is the [back-fill](../measurements/service-under-faults.md#catching-up-after-five-minutes).

## Key exchange

`BenchmarkHandshake`, both ends, three alternating runs:

| Group | Time per link |
| --- | --- |
| P-256 (chosen) | 0.67, 0.72, 0.69 ms |
| X25519 | 0.82, 0.81, 0.71 ms |
| X25519MLKEM768 | 1.27, 1.39, 1.03 ms |

An earlier series, at load average 28, gave 0.72 to 0.85, 1.01 to 1.05 and 0.98 to 1.01 ms. P-256 was the cheapest in
both. The post-quantum hybrid protects recorded traffic, and votes and certificates are published anyway.

## Decisions made by reasoning

The alternatives below were not built, so they have no numbers.

- **Inline writes.** A writer goroutine per link costs a stack and a wake-up per frame. Instead the connection under
  TLS never blocks: it tries one system call and keeps the rest for a flusher goroutine that exists only while there
  is a backlog. A payload is framed once per fan-out.
- **Two reads per isolated frame.** Go's poller reads until `EAGAIN`. Skipping that second call after a short read
  would miss a FIN or RST that arrives with the data, because the poller is edge-triggered. Reporting a killed peer at
  once is worth more than one system call on about six frames per node and slot.
- **Chunks of 4 KiB** with a 2-byte header. A vote passes a 4 MiB frame at the next chunk, and `TCP_NOTSENT_LOWAT`
  keeps the backlog out of the sender's kernel. The fixed receive buffer limits one link to a few hundred kilobytes per
  round trip.
- **The sender paces bulk lanes.** Back-pressure stops a whole TCP stream, votes included. So an honest sender keeps
  sync and evidence at three quarters of the receiver's budget (192 KiB per slot after a 4.5 MiB burst), and only a
  flooding peer is ever paused. Bytes are charged below TLS, which also covers empty records and key updates.
- **One limit for incomplete frames.** Per-link limits alone would let 99 peers pin 99 x 4 MiB. Above 32 MiB in total, the
  frame with the largest size x age is discarded. Size alone would always discard an honest large frame in favor of many
  stalled medium ones. Send queues have only per-link limits; the TCP user timeout closes a link that is not read.
- **A signed preamble before TLS.** With one pool of pending handshakes, a stranger fills the pool, and evicting the
  oldest entry breaks members' slow handshakes during start-up. The preamble arrives with the connection, costs one
  signature check, and moves the handshake to its member's own quota. It is constant per pair, so an observer of
  that pair's packets can replay it and consume that one quota. The opposite dial direction has its own.
- **The newest link wins, and the lower ID numbers the links.** "Keep the link that the lower ID dialed" settles
  simultaneous dials, but refuses the redial of a peer that alone knows that the old link is dead. The replaced link is
  read for another second, so that no end reports the peer down in between.
- **A second process counts only after the first responds to a probe.** Otherwise each restart after a power loss
  would look like a duplicated key.
- **Two redial schedules.** A refusal means that the host is up and the process will dial when it starts, so the
  backoff grows to 10 to 20 s. Silence may be a partition whose end nothing announces, so one SYN goes out per second, or one in up to 10 s
  while many peers are unlinked ([service-under-faults.md](../measurements/service-under-faults.md)).
  `Send` does not hasten a redial: periodic messages to all peers would cancel the backoff. Only [`RequestLink`](#which-links-return-first) does.
- **Keep-alive after 60 to 120 s.** It only has to find a dead host behind an idle link. With `TCP_USER_TIMEOUT` set, one
  lost probe is expected to close an idle link, which costs a brief down report and one handshake.

## Prompt redials and the link monitor

This replaces the two redial schedules, `RequestLink` and `TCP_USER_TIMEOUT` above. [peer-datagrams.md](peer-datagrams.md) and [admission.md](admission.md) cover datagrams and the present budgets.

**A refusal does not mean that the process has stopped.** A firewall's reject rule and a proxy without a backend refuse too. Every failure now leads to another attempt within a second.

**The user timeout did more than assumed.** It closed a link on one lost keep-alive probe, on a paused peer's zero window, and before TCP could find an MTU black hole. A longer timeout would leave a healed
partition to TCP's backoff. Replacing a stalled link by a new one would never get through the black hole. So a monitor reads `TCP_INFO` of the links that have sent, and tests a silent peer with a new connection.

| Real nodes in network namespaces, one run each | Before | After |
| --- | --- | --- |
| 10 nodes, 25 s behind a reject rule: all links back after | 13.8 s | 0.9 s |
| The same with a drop rule | 0.6 s | 0.6 s |
| Catching up through an MTU black hole | not in 45 s | 3.3 s |

**Handshakes.** The figures below are from a program that contains only the mesh, on a 32-core host where other jobs took about half of the cores. A handshake cost over 2 ms of CPU there. Its profile is flat: 46% in the TLS
handshake, 7% each for the preamble and the datagram probes, 6% for connecting. So the gain was in making fewer. A dialer now checks again for an inbound handshake once it has connected, and the first dialer of a pair
holds an inbound handshake back until its own has ended.

| 300 processes, 44,850 links, one run each | Start: handshakes | CPU s | s | Heal of two halves: handshakes | s |
| --- | --- | --- | --- | --- | --- |
| before | 52,387 | 109 | 8.8 | 23,680 | 9.2 |
| prompt redials, unpaced | 78,552 | 180 | 9.8 | 41,778 | 7.9 |
| the same, with one handshake for simultaneous dials (the default) | 52,812 | 133 | 11.8 | 23,533 | 5.1 |
| 40 redials a second | 51,414 | 126 | 10.7 | 23,994 | 4.0 |
| the same, with one handshake (a shared host) | 44,926 | 103 | 7.5 | | |

Two mistakes in the pacing showed only at scale. A flat 40 redials a second also applied to five nodes on four cores, so the rate now follows the nodes for each core. And each dialer reserved its turn in the limiter, which does not refund
a reservation that others have followed. A start left minutes of debt: 13 links of 600 members were still missing after 70 s, and `split-partition` took 4.3 and 3.2 s of its 3. With that fault, 1,000 meshes reached 337,625 links in 83 s, against 439,257 in 78 s before.
Without it, 600 meshes linked in 23.9 s with 371 s of CPU, against 27.2 s and 327 s before. 300 started in 6.4 s, and two halves healed in 3.1 s at 42 redials a second.

At that rate `split-partition` took 6.0 s, on a host so busy that slots were late before the partition too. One rate cannot serve both needs: a low one delays the coordinator's links, and a high one takes
the cores from the first rounds. So a node that collects votes is not paced, and the others redial 16 times a second at 300 nodes on 32 cores.
With that, `split-partition` passed in 2.98 s (one run, at a load average of 160). That leaves no margin, and `RequestLink` had taken 0.62 s. Where the rest goes was not measured.
