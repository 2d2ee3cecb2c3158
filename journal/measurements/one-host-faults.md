# Why fault scenarios failed at 300 members

Several scenarios passed with 12 to 48 members and failed with 300, without a known cause. Four were found: the lab's router, two chains of successive syncs in a restart, and handshakes during rounds.
Each figure is from one run on the 32-vCPU host. Other jobs took up to 10 cores at a lower priority and shared the disk, and up to 5 were stolen.

## A lost ticket

`key-on-both-sides` failed `lowest_ticket` once (`992dd19`): batch 53, 10.7 s after the heal, passed over member 233. The first guess was that its links had not returned. The history shows otherwise:

- It was on the side with the quorum, so the partition had taken only 100 of its links.
- It sent 868 ticket frames, which is one announcement in three copies. In no other batch was its ticket among the lowest seven.
- It got certificates 48 to 53 within 65 ms of the first member.
- Its commit vote is in none of certificates 48 to 52, although it left 33 to 120 ms before that of the last signer. Its stamps were refused until batch 54.

So its packets arrived in time and left late. That history has no packet times, so the scenario ran again with a dated marker packet from each host every 200 ms.
From 26 to 38 s, markers waited up to **5.4 s** in their senders' TUN devices, while the median host's longest wait was 0.1 to 0.9 s. The router reads each device in turn, so a busy sender falls behind alone. Member 233 had been a collector.
The promise on tickets assumes that 1.5 round trips fit in 350 ms, and the lab had broken that assumption without recording it. The loss itself did not recur.

| Router | Longest wait in a TUN device | Result |
| --- | --- | --- |
| as before | 5.4 s after the heal, 3.3 s at the start | 38 of 100 slots missed |
| without its global mutex, in `three-regions` | 2.8 s at the start | **wrong guess**: the mutex was not the cause |
| also at a priority above the members', in `slow-members` | 0.6 s while the processes were created, then 0.1 s | kept where a scenario has delay or loss |
| the kernel forwards, and nftables makes the partition | none | 21 slots missed, within the limits; kept for the other scenarios |

The router's threads had competed with 400 busy processes for the cores. Lowering the members' priority needs no privilege, but lets every other job starve them, so the router raises its own where it may.
`standby-on-both-sides` had the same cause: with kernel forwarding, all members were current 4.3 s after the heal, against no batch in 25 s.

## Restarts on a slow disk

`seals` kills 68 members every 5.1 s, and each of their syncs takes 300 ms. Some of their event streams delivered nothing for 26 s. A log of every sync with its callers showed why.

- **Opening the vote log took eight successive syncs**, four for each copy. Two intact copies now take three. Repairing both at once would take four, but a power loss could then destroy the last record in both.
  So each step rewrites that record in one copy, and one superblock in each. Damaged copies are still repaired one after the other.
- **The first checkpoint took six more**, and the archive's writer stored nothing meanwhile. Back-fill starts from a stored certificate, so the next kill often came before the gap was closed, and the next gap was longer.
  The writer now goes on storing while a checkpoint waits for the disk.

The two changes were measured only together. With 12 members the share served rose from 81% to 100%, and the longest catch-up fell from 4.4 to 1.9 s.

## Handshakes during rounds

With 300 members the longest wait then fell to 1.3 s, but whole slots were late. Each restart of 68 members makes 18,000 handshakes, which took every core for 2 s. The profile is flat, with a quarter in the handshakes themselves.
The limit on redials does not cover a first dial, and [no single rate](../decisions/peer-links.md#prompt-redials-and-the-link-monitor) suits both the rounds and the heal.
Evidence on a shared host already waited from just before a slot until its commit. Dials now follow the same rule, except at a node that collects votes or has had no batch for 2 s. A node with its own machine is unaffected.

| Build | `seals`: served under honest coordinators; longest wait | `key-on-both-sides`: slots missed; catch-up |
| --- | --- | --- |
| before | 94.7%; 26.3 s | 38; 11.9 s |
| kernel forwarding | | 21; 4.1 s |
| fewer syncs | 92.7%; 1.3 s | |
| dials between rounds | 99.996%; 2.5 s, in a run of 60 s. At full length with the disks in memory, 99.8%; 0.7 s | 2; 1.6 s |

The last `key-on-both-sides` run also no longer validated all keys at the start of each second process, which only the lab had done.

## What still fails on one host

None of these runs broke a promise. No run had the host to itself.

| Run | Result | What the trace shows |
| --- | --- | --- |
| `standby-on-both-sides`, twice | 89% and 36% served from 48 s; 100% with the disks in memory | 600 to 950 threads waited for I/O, and even the fastest vote took up to 230 ms. |
| `seals`, full length | 33% served under honest coordinators | Every idle core waited for I/O, and a first vote took up to 550 ms. |
| `slow-members` | 77.7% served at the other members, after 100% and 98.9% | The same wait until 2 s. From 8 to 20 s the cluster took 24 cores, and other jobs the rest. |
| `long-partition`, scaled to 200 s | current in 1.8 s; one slot missed 2.5 s after the heal | No core was idle for 4 s. Scaling moves the scenario's limit from 4 s after the heal to 2.4 s. At full length with the disks in memory it passed: 2.4 s, and no slot missed. |

In the waits for I/O the device's flushes took about 1 ms or less, their rate fell to under a third, and the device was idle over half of the time. So the votes waited above it, in the file system or the block layer. Whether the cluster or another job caused that is not established.
The 3.9 s of `long-partition` on 20 machines were not reproduced, and have no proved cause.

## A false alarm of `time_bound`

The checker assumed that the first prepare vote leaves within a period of its clock reading, unless the scenario slowed some disk. One stall of the shared disk breaks that.
Starting the interval at the proposal's sending would miss a member that votes for a proposal that arrived late. So a member now records how long it held the proposal, and the interval starts no earlier than that arrival.
The exception for scheduled faults is gone: it had turned the bound off for all of `seals`.
