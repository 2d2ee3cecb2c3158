# The pipelined round and lanes on separate machines

## Questions

One host cannot run 300 members at peak load, nor 300 gateways. So only separate machines can answer these:

1. Does the pipelined round serve the worst day at 300 members, beside commit 981e2424, and where does its time go?
2. Do lanes carry the record day's 25,000 entries a second at six sites, and what limits them at 300 firms?
3. What are the [baselines](worst-day-baselines.md) of the new scenarios at full size?
3. Which of a gateway's frames, syncs and signatures cost its processor time on a real network, and how far do fewer relay frames move the limit at 300 firms?

## Method

60 virtual machines of 4 vCPUs at six sites ran `scripts/run-series machine`, with five members on each, or one in the run with 60 firms. They also ran the clients.
The machines differ in speed by up to a factor of two, and a tunnel in user space with an MTU of 60,000 joins them. Times are in ms.

## First runs of the round

Each row is one run of 100 slots, so these runs only chose the next work. The first three builds are b4f0a807, and the last is 30f30816.
The worst machine lost 31 to 66% of its CPU time to other tenants, and the median machine 2 to 3%.

| Scenario | Build | Served, % | Missed slots | Wait p50 / p99 | Floor p99 | Ratio | Time request p99 | Answered, % | Final seal p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `worst-day-silent` | 981e2424 | 11.1 | 39 | 817 / 3,964 | 335 | 11.8 | 2,556 | 73.8 | 5,313 |
| | pipelined, version 2 | 78.9 | 7 | 428 / 3,606 | 335 | 10.8 | 2,064 | 90.3 | 4,949 |
| | pipelined, version 3 | 96.0 | 0 | 342 / 572 | 332 | 1.72 | 1,409 | 97.3 | 1,562 |
| | that with the common lead and second stamp roots | 99.85 | 0 | 248 / 431 | 340 | 1.27 | 1,376 | 97.6 | 1,428 |
| `worst-day-liars` | 981e2424 | 51.1 | 13 | 490 / 2,050 | 334 | 6.1 | 2,294 | 94.1 | 3,311 |
| | pipelined, version 2 | 80.2 | 13 | 298 / 2,021 | 333 | 6.1 | 2,490 | 91.5 | 2,854 |
| | pipelined, version 3 | 84.9 | 9 | 288 / 2,551 | 336 | 7.6 | 2,359 | 92.6 | 2,975 |
| | that with the common lead and second stamp roots | 85.5 | 2 | 282 / 1,493 | 352 | 4.2 | 2,228 | 94.1 | 2,529 |

- All 7 missed slots of version 2 with silent members were one gap of 4.1 s, in which an honest coordinator was deposed and a silent one followed. Version 3 has another genesis, and so other coordinators.
  The difference between those two rows is therefore not that of the format alone.
- With a fixed lead of 400, the median prepare certificate came 117 ms after the slot's start. The common lead moved it to -9.
- Liars coordinated 10, 19, 11 and 12 rounds of their four runs. One covert liar kept the role while its slots were late.
- Every refusal in the third row was at the busiest firm, whose 3,750 requests a second wait 1.4 s each, against a limit of 5,120 waiting requests.

## First runs of lanes

These ran `record-day` for 40 s without its doubled minute, at b4f0a807 in version 2 with a `seal_lag` of 3. Each offered 25,800 entries a second.

| Firms | Cores for a firm | Delivered a second | Latency p50 / p99, s | Void batches | Certificate's wait p99 | Machines: user; kernel; idle, % |
| --- | --- | --- | --- | --- | --- | --- |
| 60 | 4 | 21,000 | 3.8 / 8.1, with a backlog | 0 of 80 | 187 | 13; 26; 52 |
| 300 | 0.8 | **6** | never | **73 of 79** | 1,328 | 37; 42; 4 |

With 60 firms, half of the streams showed an entry after 1.9 s at p50 and 2.9 s at p99. One machine with 69% of steal was the last in 74 of 80 batches.
With 300, the processors were full and the signatures of nearly every cut came too late. That is a cliff, which a load beyond the capacity must not cause.
[Lanes on sockets](../decisions/lanes-on-sockets.md#on-separate-machines) has the later runs, which removed the void batches but did not carry 300 firms.

## Alternating runs of the round

Another set of 60 machines ran commit db3bdb32 in three settings beside 981e2424, in the order of each table's first rows, for 120 slots each. All runs of a setting have one seed, so they repeat its stalls and its first coordinators.
Times are p99, except where stated. *Turns* are those of lying coordinators. No run broke a promise, left out a pair or voided an honest leader's batch.

| `worst-day-silent` | Served, % | Missed | Turns | Wait p50 / p99 | Floor | Ratio | Worst site; member | Gap | Age | Time request | Answered, % | Final seal | CPU, %; frames | Worst steal, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 981e2424 | 11.6 | 44 | 3 | 842 / 3,357 | 330 | 10.2 | 3,378; 3,504 | 3,908 | 684 | 2,556 | 77.2 | 4,775 | 4.6; 158 | 6 |
| | 9.1 | 52 | 4 | 895 / 4,190 | 333 | 12.6 | 4,253; 4,374 | 4,308 | 576 | 2,556 | 69.3 | 5,542 | 4.8; 164 | 12 |
| | 15.9 | 59 | 4 | 924 / 3,985 | 345 | 11.5 | 4,053; 4,108 | 4,241 | 643 | 2,621 | 66.7 | 5,229 | 4.8; 154 | 36 |
| default round | 6.7 | 38 | 1 | 856 / 3,943 | 328 | 12.0 | 4,003; 4,309 | 4,320 | 644 | 2,556 | 83.6 | 5,431 | 4.7; 167 | 8 |
| | 8.7 | 36 | 2 | 821 / 3,662 | 333 | 11.0 | 3,689; 3,827 | 4,116 | 632 | 2,556 | 80.6 | 4,631 | 5.0; 177 | 13 |
| | 7.2 | 54 | 3 | 926 / 3,628 | 359 | 10.1 | 3,793; 3,844 | 4,070 | 705 | 2,556 | 73.2 | 4,587 | 4.6; 145 | 61 |
| pipelined, version 2 | 93.5 | 2 | 0 | 360 / 1,219 | 330 | 3.69 | 1,226; 1,322 | 1,921 | 512 | 1,901 | 96.7 | 2,219 | 5.9; 213 | 11 |
| | 93.4 | 2 | 0 | 356 / 1,189 | 335 | 3.55 | 1,230; 1,308 | 1,937 | 501 | 1,868 | 96.9 | 2,194 | 5.9; 217 | 9 |
| | 89.2 | 4 | 1 | 395 / 2,101 | 344 | 6.11 | 2,134; 2,399 | 3,082 | 573 | 1,835 | 96.0 | 3,108 | 6.0; 211 | 43 |
| pipelined, version 3 | 99.975 | 0 | 0 | 230 / 376 | 332 | 1.13 | 399; 484 | 858 | 376 | 1,442 | 96.8 | 1,370 | 6.4; 235 | 13 |
| | 99.967 | 0 | 0 | 233 / 385 | 337 | 1.14 | 426; 461 | 865 | 385 | 1,475 | 96.6 | 1,730 | 6.5; 238 | 18 |
| | 99.963 | 0 | 0 | 231 / 382 | 341 | 1.12 | 446; 518 | 877 | 382 | 1,475 | 96.6 | 1,729 | 6.6; 240 | 21 |

| `worst-day-liars` | Served, % | Missed | Turns | Wait p50 / p99 | Floor | Ratio | Worst site; member | Gap | Age | Time request | Answered, % | Final seal | CPU, %; frames | Worst steal, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 981e2424 | 63.9 | 5 | 1 | 407 / 1,307 | 346 | 3.78 | 1,376; 1,385 | 1,226 | 635 | 1,999 | 96.2 | 1,925 | 6.7; 254 | 33 |
| | 58.6 | 16 | 2 | 444 / 1,896 | 353 | 5.38 | 1,973; 2,157 | 2,511 | 638 | 2,294 | 94.4 | 2,066 | 6.5; 247 | 41 |
| | 57.6 | 16 | 3 | 414 / 1,543 | 356 | 4.34 | 1,606; 1,630 | 2,049 | 638 | 2,228 | 93.4 | 2,449 | 6.3; 224 | 36 |
| pipelined, version 3 | 89.3 | 4 | 6 | 225 / 1,144 | 349 | 3.28 | 1,262; 1,316 | 1,671 | 495 | 2,163 | 94.8 | 2,020 | 7.1; 258 | 37 |
| | 94.6 | 3 | 5 | 203 / 942 | 353 | 2.67 | 1,031; 1,166 | 1,524 | 468 | 1,999 | 96.1 | 2,119 | 6.6; 224 | 33 |
| | 92.9 | 1 | 4 | 207 / 901 | 358 | 2.52 | 954; 1,081 | 1,387 | 447 | 1,999 | 96.0 | 1,996 | 7.4; 254 | 39 |
| **`peak-six-sites`** | | | | | | | | | | | | | | |
| 981e2424 | 100 | 0 | 0 | 78 / 244 | 217 | 1.13 | 324; 364 | 662 | 244 | 1,081 | 98.5 | 1,164 | 5.8; 189 | 42 |
| pipelined, version 3 | 100 | 0 | 0 | 85 / 231 | 214 | 1.08 | 261; 281 | 586 | 231 | 1,032 | 98.5 | 1,180 | 5.8; 192 | 23 |

The default round's new rules miss fewer slots and answer more requests than 981e2424, but serve a smaller share in time in all three pairs. Both are beyond their capacity here.
In version 3 with silent members, Tokyo had 7.0% of the pairs and led 2 of 120 batches, and Singapore 12.9% and 24. The three runs share their tickets, so that is one draw. It passes the test for chance, but needs other seeds.

### Where the time goes

These are the second runs of `worst-day-silent`. A cell says when half, 90% and all of the honest members had ended the step in the median batch, from its due time.

| Step | 981e2424 | Pipelined, version 3 |
| --- | --- | --- |
| anchor | -6 / 40 / 166 | -662 / -651 / -508 |
| proposal | 328 / 375 / 466 | -442 / -353 / -232 |
| prepare vote | 333 / 377 / 467 | -249 / -227 / -81 |
| prepare certificate | 544 / 589 / 699 | -39 / 19 / 146 |
| commit certificate | 766 / 804 / 934 | 217 / 270 / 396 |
| client | 772 / 813 / 944 | 227 / 279 / 407 |
| the limit: the floor's p50 / p99 | about 197 / 333 | 197 / 337 |
| the median member's ms in a slot: computing; kernel; sync; run queue; stalled; waiting | 12; 4; 4; 7; 27; 443 | 15; 5; 3; 11; 27; 438 |
| the median machine's idle share | 85% | 81% |

The tail from 90% to the last member is 105 to 150 ms in every step, and in over 94% of the batches that member had stalled. Members wait for 88% of the time.
The pipelined round prepares before the slot starts, so only the commit phase remains, and that is the floor. What stands in the way now:

1. **Lying coordinators.** A turn makes 1.3 to 2.1 slots late at all members.
2. **The lead grows without gain.** [The chart](../../docs/images/worst-day-silent.svg) shows the anchors moving from -470 to -730 in a minute, while the time bound holds the prepare vote at -250.
   The proposal then waits 200 ms for nothing, and time requests wait as much longer. The lead should stop growing once proposals precede the bound.
3. **The final seal's p99** is one period later in two runs. A p99 of 120 batches is the second worst, and the cause is not traced.
4. **Refusals** are 3% of the requests. [The limit on waiting requests](../decisions/common-lead.md) at the busiest firm is the inferred cause.
5. **An existing network of version 2** has no common lead, and serves 89 to 93% here.
6. **Long stalls.** In [one pair of runs](worst-day-baselines.md#the-new-scenarios-on-separate-machines) with a heavy tail, the pipelined round served less than 981e2424.
