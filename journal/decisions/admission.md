# Admission

## Problem

Five mechanisms limited peers: link budgets, two inboxes, a sleep in the link reader and limiters in each service. Three offender lists were separate, and an offender kept its link. The lanes shared
one byte budget of 512 KiB a second for each peer, so 99 members could make a node read 50 MB a second. The target is a fifth of a core and 150 MB under any flood.

## Decision

`internal/admission` has the budgets and the one offender list, without I/O. A quota is a share for each peer and a pool for all. Shares are small, so that a third of the members cannot take much,
and the pool serves small networks and backlogs. A large frame needs a request from this node. An honest sender paces its bulk lanes below the share, so a drained pool does not stop its votes.

## Measurements

`go test ./internal/lab/flood -bench . -benchtime 8x`: 201 honest processes vote, and 99 members flood one of them, which has four threads. Cells are that node's cores and peak MB, from one run of 8 s
that includes the initial bursts. The host was a 32-core virtual machine at a load average of 100 or more from other jobs. Every run made two batches a second.

| Each flooder sends, per second | First budgets | Halved TLS share, coalesced datagrams | Expulsion (chosen) |
| --- | --- | --- | --- |
| nothing | 0.015, 36 | 0.015, 37 | 0.015, 37 |
| 1,000 votes over TLS | 0.18, 42 | 0.14, 58 | 0.12, 55 |
| 50 bulk frames of 256 KiB | 0.07, 67 | 0.05, 68 | 0.05, 71 |
| 1,000 requests | 0.27, 41 | 0.19, 45 | 0.18, 44 |
| 2,000 datagrams | 0.09, 64 | 0.07, 63 | 0.07, 61 |
| all that is admitted (50 + 150, 32 + 160, 32 + 75 votes over TLS + UDP) | 0.45, 42 | 0.40, 48 | 0.40, 47 |
| 32 votes over TLS and 50 datagrams | | 0.36, 42 | 0.42, 47 |

**The expensive flood is the slow one.** A peer over its budget is read in batches or not at all. One that stays within it costs a wake-up for each message, 25 to 45 µs on this host. A profile was flat:
a quarter each for TLS reads, datagram reads and the scheduler, and a sixth for the voting loop. Coalescing the datagrams of frequent senders for 2 ms gained less than expected: it allows more messages at the same
cost, but a flooder can stay below that rate. **This case misses the target.** Its rate is what an honest member may send to a collector, so lower budgets have to [follow roles](budgets-by-role.md).

**Dropping is not enough.** With 1,000 members and 333 liars on machines that move about 20,000 packets a second, floods of 100 to 200 a second fitted the first datagram budget, and the victim fell 14 s behind.
So the datagram budget now follows the engine's retransmission rate, and a peer at twice that rate loses its link for a minute. At 1,000 members, 200 a second are cut off in 1.1 s. The expelled peer is told by a TLS alert,
because 333 members that each redial 667 others every second are a flood too. At 300 members all datagram flooders were expelled, but only 10 to 29 of the TLS flooders:
the pauses held the others below the limit, so back-pressure stopped their packets instead.

**A backlog looks like a flood.** In the simulator, the only honest members that reached the datagram limit were those whose receiver had just resumed from a pause. So a datagram is charged at the time that the kernel received it.
A stream has no such time, so its frames expel nobody for 10 s after the node notices its own pause. In six simulated pace cases, worldwide delays and liars included, no honest message exceeded a budget.
