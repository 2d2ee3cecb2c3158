# The simulator's CPU model and packet caps

## Problem

The simulator charged only cryptography, sends and receives. At 60 members its frame counts were within 20% of those of real
processes, but its CPU time was 2.2 to 2.8 times too low. It had no packet limit, so it could not show the collapse of 1,000 members on 60 machines.

## CPU

The reference is a profile of 60 processes of commit 24168be in three regions with 1% loss. The model's rows are one run each of
`TestPace/healthy -members 60 -loss 0.01 -format-version 1`, on that release's round. Figures are ms a slot.

| Model | Member | Collector | Coordinator |
| --- | --- | --- | --- |
| real processes | 9.2 | 19.3 | 36.4 |
| before | 4.1 | 7 | 13 |
| plus reads, syncs, commits, and 70 µs for each pass of the loop | 10.7 | 25.1 | 48.3 |
| the same with 36 µs a pass, and 0.2 ms more a commit | 9.2 | 19.6 | 36.6 |

Two constants were fitted to these three totals, so the agreement is no independent check. The profile's shares set the costs of a read and a sync.

A factor of 2.5 on every cost was rejected without a run. It would put 2.4 ms pairings and the scheduler's work on the voting loop,
although the missing time is spent on other threads. The added costs therefore delay verification jobs, and the loop only on a single core.

## Packet cap

A prototype charged both machines when a frame was sent, up to 40 ms before it reached the receiver's queue. The cap now applies
at departure and again at arrival. A stream frame that finds the queue full waits for a retransmission timeout, and keeps its order.
With 60 members, 19 silent and 1,200 packets a second, 2 of 20 slots had a batch, so the collapse is reproduced.

A process's inbox is unbounded, so the model does not show the datagrams that a full socket buffer drops.
