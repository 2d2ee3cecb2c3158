# The early round on separate machines

## Question

Does the early round meet its limits with 300 members when each machine has its own cores, disk, clock and network stack?
One host cannot answer this: 300 members behind the lab's router exhaust its 32 cores. Commit 24168be served 56% of `pace-silent-both-losses`
on 30 machines although the simulator showed 100%, so the run uses that same size.

## Method

300 members ran on 30 virtual machines of 4 vCPUs, with `laketon-lab host`. Their traffic passed through tunnels that use the same cores, and the machines differ in speed.
The load generators shared them. Each case has one run of 180 slots, followed by one of 90 slots of commit 24168be through `--lab`. That cannot show a share of 99.9%.
The new build is be4ed232 in three regions, and a few commits later at six sites, which used other machines. Clocks were set before each series, and drifted apart by up to 23 ms in 8 minutes.

With 30 machines, London has 30% of the members, and all ten members with slow syncs share one machine in Singapore.

## Results

Times are in ms. Frames are those of one member in a slot, in and out.

| Scenario | Build | Served | Wait p50 / p99 | Worst site; member, p99 | Longest gap | Time request p50 / p99 | Final seal p50 / p99 | Frames, mean / max | CPU, mean / max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `pace-healthy` | new | 100% | 46 / **92** | 106; 156 | 601 | 516 / 770 | 546 / 592 | 120 / 1,573 | 3.2% / 12% |
| | 24168be | 100% | 156 / 236 | 250; 406 | 670 | 475 / 737 | 1,156 / 1,236 | 271 / 4,596 | 3.6% / 27% |
| `pace-silent-both-losses` | new | 100% | 62 / 117 | 124; 178 | 634 | 541 / 786 | 562 / **1,059** | 126 / 1,320 | 3.3% / 13% |
| | 24168be | 100% | 236 / 303 | 306; 398 | 619 | 557 / 819 | 1,235 / 1,303 | 305 / 3,991 | 3.8% / 29% |
| `pace-liars-both-losses` | new | 100% | 66 / 129 | 134; 206 | 673 | 557 / **819** | 566 / **651** | 165 / 445 | 5.0% / **87%** |
| | 24168be | 100% | 247 / 328 | 338; 429 | 665 | 573 / 819 | 1,247 / 1,328 | 384 / 1,389 | 4.7% / 11% |
| `peak-london-down` | new | **99.4%** | 245 / **458** | **589**; 820 | 1,040 | 950 / **1,475** | 1,233 / 1,437 | 208 / 2,674 | 7.0% / 53% |
| | 24168be | 3.6% | 2,285 / 3,785 | 3,810; 4,683 | 3,822 | 2,097 / 3,211 | 5,389 / 7,030 | 471 / 3,394 | 9.0% / 36% |

Bold figures miss their targets. The new build broke no promise; 24168be had one early certificate. The age of the time on delivery equalled the wait in each new run.
No site led too few batches. In three regions every request got a receipt, and no pair was left out. Without London, 74% got one: 23% went to London, and 2.4% were refused for overload.

## Causes of the misses

The trace is the send time of every vote, in ms from the slot's start, as median and maximum over the rounds.

| Scenario | First prepare vote | 200th prepare vote | 200th commit vote |
| --- | --- | --- | --- |
| healthy | -150; -135 | -108; -98 | 1; 1 |
| silent | -146; -102 | -80; -35 | 4; 59 |
| liars | -147; -96 | -81; -15 | 7; 78 |
| London down | -224; -159 | -56; 31 | 120; 248 |

- **Healthy.** A quorum released its votes within 1 ms in every round, so the tail arises afterwards: in the trip, the pairing, the archive's sync or the client. The trace does not separate these.
  The three fastest machines had at most 1% steal time and a p95 of 43 to 45. The five slowest had 6 to 18% and 79 to 93.
- **London down.** The round is longer than the lead of 400: the proposal takes 176, and each phase about 170, because a quorum needs 200 of the 210 members.
  Of the 230 late pairs, 177 were in Singapore. Its machine with the slow syncs had 65% steal time and 8% idle time.
  Most seals missed the next header, probably because that batch opens 100 ms after the slot's start, before the leader has its certificate.
- **Liars.** One honest member used a whole core from the fifth second on, with normal traffic. The tally of votes for the quorum margin could loop forever on forged shares, which a unit test reproduced.
  That is fixed, but no profile ties it to this member, and the run was not repeated. No liar coordinated in the measured slots, so the row says nothing about lying coordinators.
- **Seals under loss.** Over 1% of the prompt seals were final only in the second header. The cause was not traced.
