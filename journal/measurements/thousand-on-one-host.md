# 1,000 members on one host

## Problem

`laketon devnet --members 1000` was never ready. The nodes that started first took all 32 cores for their handshakes. With over 1,000 threads in the run queue,
the disk completed about 5 MB/s: 1,100 to 4,900 threads were blocked, mostly in the kernel's write throttling (`rq_qos_wait`). A start needs several syncs in a row,
so the last node started after 85 to 110 s.

## Changes

1. From 100 members, `devnet` gives its nodes a shared pipe. Each opens its files, closes its write end and waits for the end of file before it dials.
2. Above 300 peers, a node on a shared host has fewer first dials in flight, and each counts for longer: 4 for 833 ms at 1,000, instead of 16 for 250 ms.

The barrier alone was worse. All nodes then dialled at once, permits expired before any handshake ended, and handshakes timed out after 20 s.
In that one run, on a busy host and tmpfs, a node had about 300 links after 45 s, against 580 after 40 s without the barrier.

Three alternating runs on an otherwise idle machine of 32 cores, each ended after 105 s:

| | All nodes started within, s | Failed handshakes | Ready after, s | Batches in the next 15 s |
| --- | --- | --- | --- | --- |
| f4e6cd8 | not all, not all, 87 | 3,233, 1,786, 3,854 | never | |
| both changes | 3, 2, 3 | under 500 | 76, 83, 88 | 28, 31, 27 |

**The target of 60 s is missed.** A node has 900 links after 40 s, but the cores stay saturated, and so the disk throttled, for another 30 s.

## Evidence during the start

A profile at 650 members showed why. The first rounds stall while the disk is throttled, so their votes become claims, and evidence took 51% of the CPU.
`findConflicts` alone took 29%: it searched the records once for each signer of a claim.

3. A claim with many signers is compared with the records in one pass.
4. Above 384 members, an abstention begins its rotation through all members later, because each holder sends its claim to everyone.

Together, in one run each on a busy host, `findConflicts` fell to 5% and evidence to 36%, and 650 members were ready after 48 s instead of 52.
1,000 were not timed again. The rest of that evidence work is mostly frames.
