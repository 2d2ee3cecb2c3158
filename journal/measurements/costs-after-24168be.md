# What one round for all hosts, the evidence table and the switch cost

`laketon-lab bench --members 300 --duration 15s` on an idle host of 32 cores, three runs of each commit. Every slot was served.

| Commit | Adds | Wait p50, ms | Wait p99, ms | CPU per member and slot, ms |
| --- | --- | --- | --- | --- |
| 24168be | | 68, 67, 67 | 83, 97, 101 | 6.0, 6.0, 5.9 |
| fa7f660 | statement writes no longer wait for the round; log nonces; the monitor of state files | 75, 76, 76 | 93, 97, 94 | 6.0, 6.2, 6.1 |
| 6fb2ebf | the coordinator asks every member, not a quorum; the link monitor has its own timer | 108, 108, 108 | 157, 154, 158 | 8.4, 8.5, 8.3 |
| b1a0fb4 | the evidence table | 106, 101, 115 | 165, 143, 170 | 9.0, 8.7, 9.0 |

A later series had 1 to 5% of steal. There, 4a18d75 had a p99 of 213, 193 and 178 ms and took 9.5 to 10.0 ms of CPU, against 118, 83 and 156 ms and 5.7 to 6.9 ms
for 24168be. With 99 dead, the p99 was 131, 136 and 111 ms against 180, 76 and 100, and the CPU time 9.8 to 10.9 ms against 8.0 to 10.4.

The first and last rows alternated on one machine, and the middle two on another. A comment had credited asking only a quorum with a fifth of the CPU time.
Its commit accounts for 28%, and for most of the added wait. The first guess had been the table. The earlier figures on one host thus measured a round that no production node ran.

## The flood

`evidence-flood` at 300 members, three runs each:

| Program and flood | Accused | Slots missed | Wait p99 in the flood, s | Mean CPU of an honest node |
| --- | --- | --- | --- | --- |
| 24168be | 99 | 0, 0, 0 | 0.31, 0.27, 0.17 | 2.5, 2.5, 2.3% |
| 58585c6, polled flood | 33 | 10, 7, 10 | 3.4, 3.9, 3.0 | 3.8, 3.9, 4.0% |
| 655bb30, which verifies a peer's first proofs singly; the flood proves every liar again | 99 | 14, 3, 3 | 4.8, 2.3, 2.3 | 4.2, 3.7, 3.5% |

Without a flood, a node takes 1.2% of a core at 24168be and 1.8% now. So the flood adds about 1.2 points before and 2.0 now, which includes the failed rounds.
24168be paused evidence work during rounds on a shared host, and [missed 10 slots without that](../decisions/evidence-delivery.md). The pause is deleted with the other rules
that depended on the host. The new flood is also heavier, and these runs do not separate the two causes.

## The switch

With 99 of 300 members left on 24168be, `scripts/rehearse-switch` did not finish within 150 s in three runs, and the host's cores were full. Each side redialed the other after every refused handshake.
The new program now answers another protocol with the alert `access_denied`, after which the released program already waits up to two minutes, and it waits as long
after `no_application_protocol`. A member that switches dials everyone by itself. The gap is then about 10 s.

## With the early round

Three alternating runs of 3bdff448 and 24168be, 300 members on one host: a healthy p99 of 76, 49 and 46 ms against 88, 87 and 99, and with 99 dead 39, 36 and 38 against 81, 85 and 72.
A member still takes 9.3 to 10.7 ms of CPU a slot against 6.0 to 6.3, and the busiest 87 to 98 against 66. So the wait fell because the round starts earlier, not because it does less.
