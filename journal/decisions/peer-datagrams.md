# Datagrams between peers

## Problem

While 99 of 300 members are silent, every other member's messages must arrive in time, and one lost TCP segment costs at least 200 ms. On 60 machines with 1% loss, the
release with only TLS links certified 10 batches in 120 slots. The engine therefore repeats each vote as a datagram. The transport has to authenticate those to a member,
send one message to 1,000 peers quickly, and keep one member's flood out of the socket that the others use.

All figures are from a 32-core AMD EPYC virtual machine with Linux and Go 1.26.8, at a load average of 100 to 140 from other jobs. The ratios are reliable, and the absolute times are high.

## Exported keys or DTLS

Both were built in the mesh, on the same sockets, batches and probes. The DTLS variant is the commit "Carry datagrams in DTLS records": pion/dtls 3.1.16 in its cheapest
form, with a pre-shared key from the link and no cookie exchange. `BenchmarkFanOut` and `BenchmarkFanIn` ran with `-cpu 1`, three times each, alternately.

| Measurement | AES-GCM under exported keys (chosen) | pion/dtls | TLS link |
| --- | --- | --- | --- |
| Send 640 bytes to 299 peers, ms | 2.37, 2.81, 2.87 | 5.56, 6.42, 6.50 | 3.54, 3.68, 3.73 |
| Receive 200 bytes from 299 peers, ms | 0.79, 1.45, 0.49 | 6.15, 6.90, 6.43 | 4.27, 3.18, 2.55 |
| Allocations per message, both ends | 1 | 35 | 2 to 3 |
| Start of 300 meshes in 300 processes, CPU s (one run) | 91 | 159 | |
| Mean peak RSS of those processes, MB | 17 | 31 | |

DTLS adds a second handshake, and goroutines and buffers for each link. The one allocation of the chosen design is the payload that the handler owns. Its 8 to 10 µs for each
sent packet include the receiver's half of the kernel path, because loopback delivers within the sender's call. Every packet has another destination and key, so segmentation offload
does not apply. What remains is to send from several cores, which the sockets allow without a lock. At 2 to 5 µs a packet in batches, receiving 30,000 a second takes 5 to 15% of a core.

## Keeping a flood out of the socket

The rejected options were reasoned about, not built.

| Option | Why not |
| --- | --- |
| Drop after reading | The socket is full before the reader sees the packet. |
| Select the socket by sender ID | A flooder writes its victim's ID. |
| A connected socket for each peer | It needs 1,000 more descriptors, and gives up `recvmmsg`. |
| A connected socket for each flooder | The flooder changes its source port. |
| An eBPF map | It needs a privilege. |
| A secret token for each peer, checked by a classic BPF program (chosen) | |

The `SO_REUSEPORT` program sends unknown tokens to a socket that nobody reads. A member that floods loses its token for a minute. The reader has to see the flood first, so
each such member can overflow one socket for a moment once a minute, which retransmission covers. A socket serves about 128 peers, because Linux's usual `rmem_max` holds only about 500 packets.

## Knowing that datagrams pass

A path is probed when its link comes up, so the first vote to a new coordinator needs no round trip. The probes were about 7% of a profile of the start. After that only paths in use
are probed. A response over TLS was the first plan. A response over UDP proves both directions at once, needs no new frame, and measures the round trip.

In network namespaces, with five nodes that were upgraded one by one from the previous release: a node whose UDP was dropped reported four blocked peers, and each peer one. All had datagrams 2.1 s after the rule was
removed. A node behind a NAT that changed its source port and admitted no new inbound flow also got datagrams with all four.

## The round trip

Members within 10 ms count as near, and a process on a loaded host waits far longer than that for a core. The kernel's minimum for the TCP connection ignores that wait, but ends at the first
proxy, and takes five minutes to rise. So it is only the floor. Probes are timed by the kernel's receive timestamps, less the time that the responder held them, and the least of four counts. Among 300 and
1,000 processes that saturated the host, no report exceeded 10 ms.
