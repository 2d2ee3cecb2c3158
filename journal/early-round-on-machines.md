# The early round on separate machines

## Question

Does the early round meet its limits with 300 members when each machine has its own cores, disk, clock and network stack?
One host cannot answer this: 300 members behind the lab's router exhaust its 32 cores. Commit 24168be served 56% of `pace-silent-both-losses`
on 30 machines although the simulator showed 100%, so the run uses that same size.
