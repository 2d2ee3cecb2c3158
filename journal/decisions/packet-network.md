# Real packets in the lab, and checks that need a case

## Problem

Commit 0fbfac0 passed every lab scenario, and on 60 machines with 99 silent members and 1% loss it certified 10 batches in
120 slots. The lab delayed frames above TCP and lost nothing, so it could not show a retransmission timeout. The new transport
also reads round trips from the kernel, which a frame delay does not change.

A green run also said too little. A run with 23% served and no `expect` had no violation. Nothing judged who won a batch, and a
check without a case passed.

## Delay and loss on one machine

| Option | Result |
| --- | --- |
| netem | not in the kernel of the test machines |
| nftables | drops packets, but delays none |
| a TUN device for each member, and a router in the lab's process | chosen: one model gives delay, jitter, both losses, bandwidth, partitions and blocked UDP |

Clients use a veth pair for each member instead of the router, so that 20,000 requests a second do not pass through one reader. The pairs use no
ARP, because all namespaces share one neighbour table of 1,024 entries.

With the old rounds, 30 members of which 9 were dead served 78% under both losses in 30 slots, at a p99 of 680 ms. That run takes 27 s.

The lab's process took 41 µs of CPU for each packet at 14,000 packets a second (45 members, all 60 ms apart), the receivers' network stacks included. At 300 such
members, on 32 cores with a load average of 100 to 200 from other work, the mesh stayed at about 70% of its links for two minutes. Whether the router or the
handshakes were starved was not established.

## Bursts on separate machines

A socket filter sees only arriving packets, so each receiver must know when a sender's uplink is down. All filters hash the number of the 30 ms
window with the sender's source port modulo twice the member count, and members dial from ports of their own class. The machines need
no channel, only the same clock.

- A classic filter has no clock. Swapping it on 300 sockets at each edge of a window was rejected without a trial. eBPF reads the clock, but needs root,
  so partitions keep a classic filter.
- Wrong guess: that a Go listener is plain TCP. It is Multipath TCP by default, and refuses every filter. `laketon-lab` turns that off.

## History size

Five members' history of 117 batches is 537 KB, 85 KB with gzip and 72 KB with zstd. With ten members and more reads of old batches it is 851, 119 and 90 KB:
zstd's long window finds a certificate again inside a later answer. One archive for each machine also stores once what several load workers saw.

## Checks

- Tickets are computed from the seed instead of recorded. A coordinator that makes anchors precede announcements leaves nothing to record.
- Liars used to report their own conflicts. Proposals that honest members voted for, seals that they showed, and any proof that one of them holds now count too.
- Default limits apply only while an honest quorum is able to vote. A limit on the whole run would need an exception in each scenario with a deliberate stall.
- Each machine used to draw its own Zipf law over five members, which made the load nearly even. The ranks are now shared by all machines.

The first run of `member-lifecycle`, at 15 members and before those faults were fixed, found bundles without the proof of a conviction (36 of 66) and a client
that believed a lying node's empty list of accused (111 of 530 calls). Its two "cut-off" bundles were the lab's own fault: it trimmed white space from a binary body.
