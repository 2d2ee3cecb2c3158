# Recovery without a quorum margin

## Restarts

With `f` members down, two that restarted waited four periods for a voting quorum that could not exist.
A member now stops waiting 0.5 s after `q - 1` matches confirm its log, unless `q` voting members have replied.
With 5 of 18 processes dead, three restarts of two members cost 2, 1 and 1 slots, against 4, 4 and 5.

The wait also gave a probe time to find a second process. `restart.ModelDetectsSecondProcessBeforeEarlyFallback` searches the arrival times of all replies at 4 to 7 members.

| Rule | A second process with a copied marker |
| --- | --- |
| 0.5 s from the start | signs unnoticed if its links open late |
| 0.5 s from the last of `q - 2` matches | signs unnoticed |
| 0.5 s from the last of `q - 1` matches (chosen) | is found, if that member counts among the `f` |

We first expected that to hold beside `f` liars too. The model refuted it: two groups of `q - 1` can share only liars.

## A standby across a partition

The lease waited 1.5 s for a stall, 1.5 s for the links' answers, 3 s for dials to time out, and 6 s in case a heal explained the result.
Now all of a member's nodes query together 1 s into a stall, with a timeout of 0.6 s. If only the standby reaches a quorum, the lease passes at once, one time in a stall.
Shortening the 6 s instead would move leases at every heal, because queries succeed before links return.

With 30 members, a third of them with a node on each side, the longest gap was 2.17, 2.13 and 2.11 s, against 12.47, 12.19 and 12.26 s. The standbys had run for 12 s.

## Standbys that have just started

`standby-on-both-sides` at 300 members passed no lease by reach. Its standbys start 5 s before the partition. Logged surveys showed that they knew almost no other standby,
and counted at most 102 of the 200 members that they needed. A first survey takes 4 s, and the holder relayed addresses only after two slow surveys in the stall.
Holders now announce their nodes over the links, and relay those announcements at once.

| Case | Before | After |
| --- | --- | --- |
| 30 members on three cores, standbys 1 s old: longest gap in three alternating runs | 16.7, 16.5, 16.7 s: the whole partition | 13.1, 5.5, 5.2 s |
| 300 members, the scenario's first 24 s, one run: leases passed by the quick survey | 0 of 99 | 89 of 99, after 5 to 8 s |
| the same: a batch within 19 s | no | **no** |

The two runs at 300 are not comparable: steal was 21 to 57% during the start of the first, and 1 to 6% in the second. A quick survey, with a TCP connection to every node, took 1.2 to 3.6 s
on the saturated host, and 16 of 148 counted no quorum. That quorum needs all 99. Whether the new holders would then link in time was not examined.

## All 99 standbys

These runs have the scenario's first two faults, with the partition at 14 s, so that the standbys had started. Each is one run of 300 members on a host with other jobs, which used a quarter to two thirds of it.

| Adds | Leases passed by the quick survey | Then |
| --- | --- | --- |
| queries catch up after a late wake-up; the timeout runs from the latest answer | 98, after 2.9 to 3.9 s | 42 passes for silence, mostly during the handshakes; no batch in 16 s |
| no pass for 6 s after that one; the former holder surveys 3 s later | 15 | most standbys counted 199 of 200 |
| a standby near a quorum tries twice more | 97, after 2.9 to 4.1 s | one starved standby counted 56, because its timer ran before its sockets were read |
| the timeout counts ticks | 99, after 2.5 to 3.1 s | 15 leases moved again at 7 to 10 s; no batch in 16 s |
| the same again | 98, after 2.5 to 3.0 s | a batch after **9.4 s** |

So the leases pass in about 3 s, but batches do not resume by then. The new holders need about 15,000 handshakes on the one host, each with a remote signature. That phase was not profiled.

## A restart is no latency

After d9e8a983, three restarts of two members among 13 of 18 cost 3 or more slots at least once in 8 of 16 runs, and 13 slots at worst. f4e6cd8e did so in none of 13.
The skip quorums had waited about 450 ms for the restarted members, and two such samples raised the phase timeout. In one trace a postdated header then found no quorum: the restarted members had no samples, and so a smaller allowance.

| Rule | Runs with 3 or more slots |
| --- | --- |
| no sample for four periods after the loss of a linked quorum | 6 of 33: a quick restart often shows no loss |
| a quick prepare phase discards the samples | 7 of 12 |
| no sample unless a quorum was linked for two periods before (chosen) | 1 of 24 alone, and 2 of 12 with the previous rule; never over 3 slots |
