# The fault lab

The simulator drives the state machines, but not the sockets, the disks, the scheduler or the node's wiring. The lab has
to show the promises on real processes, on one machine or several, without changing what it measures.

## A plan from the seed instead of a controller

A controller that sends commands to agents would lose its own links in every real partition and power loss. So each
machine resolves the scenario from its seed into the same plan, and follows it by the wall clock. Members learn of faults
from one file per machine and a signal, so a restarted member finds the faults in force and an undisturbed one does no work.
The only fault that is not known in advance is one on "the coordinator"; each machine asks three of its own members.

## Silent partitions without privileges

| Option | Result |
| --- | --- |
| Firewall rules or network namespaces | Not built: they need root, which CI lacks. |
| Drop frames above the transport | Built first, and wrong: a link that survives a short partition loses single frames, which TCP never does. Alone it would also keep links up, and so skip the reconnection after a heal. |
| A drop-all socket filter on the dialing end, blocked dials, and frames held at the receiver until the heal or the link's end | Chosen. The kernel retransmits, and the product's own timeout closes the link. |

## Seeing a lost vote

A power loss rarely ends in a real conflict even without fsync, because recovery also asks the peers for a horizon. A control
run that waited for a conflict would pass. Members therefore record what they send, outside their data directory, and look for it
in the vote log at each start. With 10 members and no fsync, 246 of the 249 statements in the history were reported missing after one
power loss; with fsync, 25 restarts in a crash loop reported none.

## Which conflicts were delivered

A liar knows which of its statements are valid and conflict, but not which arrived. A receiver knows what arrived, but
verifying it would cost about 1 ms a vote. So the liar follows a conflicting statement with a notice on the same link, and the
receiver records the statement if it finds it among that liar's latest frames.

## What 99 liars cost on one machine

300 members on 32 vCPUs, all behaviours, epochs of 4 batches, with other jobs running; one run each. The first run served 53%
of (slot, member) pairs within the slot. My guess was the floods. A profile of 30 members showed that the larger part was the
lab's own: a liar forged each certificate with 99 separate signatures, which was 81% of its CPU time.

| | Liar's CPU per slot | Wait p50 | Served within the slot |
| --- | --- | --- | --- |
| one signature per accomplice | 88 ms | 413 ms | 57% |
| one signature with the sum of their keys | 25 ms | 367 ms | 66% |

An honest member used about 20 ms a slot in both. Honest members sent about 30,000 catch-up frames (20 MB) a slot, because the valid
flood subscribes every liar to every member, and about 9,600 evidence frames while the first convictions spread.

To separate the behaviours, one run at default parameters with an honest coordinator switched them every 6 s. The figure is the range, over the
phase's 12 rounds, of the time from the slot's start until 90% of the honest commit votes were sent.

| Behaviours | Time |
| --- | --- |
| none | 35 to 54 ms |
| tickets and anchors | 40 to 88 ms |
| stamps | 39 to 100 ms |
| silence and delay | 36 to 95 ms |
| false catch-up data | 32 to 44 ms |
| malformed flood | 42 to 73 ms |
| conflicting votes and seals | 72 to 139 ms |
| valid flood (after the conflicts) | 71 to 110 ms |
| all | 91 to 144 ms |

With clients (500 requests a second) and short epochs, 45 s of `lying-members` kept every promise but served only 44% of the pairs
within the slot: 19 of 90 slots were missed and 68 of 150 rounds were leaderless, although liars coordinated only 17. That is far below the
90% that the scenario expects, a limit that was set before any measurement. How much of the gap is the shared machine has not been measured.
