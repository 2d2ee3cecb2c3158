# The pipelined round and lanes on separate machines

## Questions

One host cannot run 300 members at peak load, nor 300 gateways. So only separate machines can answer these:

1. Does the pipelined round serve the worst day at 300 members, beside commit 981e2424, and where does its time go?
2. Do lanes carry the record day's 25,000 entries a second at six sites, and what limits them at 300 firms?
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
