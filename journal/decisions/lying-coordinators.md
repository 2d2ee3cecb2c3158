# Cheaper lying coordinators

Times are in ms. All of this applies only to the [pipelined round](pipelined-round.md).

## Problem

On 60 machines, with 99 covert liars, epochs of 16, six sites and stalls, 300 members served 85% of the slots in time, and 99.85% with the liars silent. Its traces and the code showed three causes.

1. **A liar stretched its own timeouts.** A late batch counted as congestion, and in congestion late timers extend each phase. Stalls keep every member's timers late, by enough
   to triple the timeouts. One liar kept the role for 12 slots and made 9 of them late.
2. **Early anchors expired before they were of use.** They lasted 83, while the last vote of a bare quorum takes about 250. The next coordinator then waited a further round trip.
3. **So did chained anchors after a delay.** Each batch then took a period, and the four after one retry were all 1,100 late under an honest coordinator.

## Options

Simulated: `TestPace/lying_coordinators` at six sites in format version 3, 45 members, stalls every 500 ms, epochs of 16, eight seeds of 400 slots. About 80 rounds fail in each row.
Any change alters the course of a run, so differences below about 0.5 points mean little.

| Option | Served, % | Wait p99 | Longest gap | Missed slots |
| --- | --- | --- | --- | --- |
| none | 92.9 | 1,556 | 4,429 | 123 |
| (a) a retry's anchors last for a phase timeout | 93.3 | 1,421 | 3,709 | 117 |
| (b) only long commit phases let late timers extend a wait | 94.7 | 1,118 | 2,141 | 76 |
| (c) a second late batch in 64 ends a term | 93.2 | 1,474 | 3,108 | 111 |
| all three | 94.9 | 1,039 | 2,002 | 76 |
| **and (d) chained anchors last as long** | 95.6 | 1,056 | 2,328 | 69 |

The commit phase is the measure because collectors complete it, whatever the coordinator does. Option (c) closes the range in which a liar could make every batch slightly late and keep its role.
One late batch does not suffice: with 99 false complaints, 51 late members depose an honest coordinator.

The first three did no harm with 150 members of which 49 complain falsely and withhold their votes, over 750 slots: 99.8% served against 99.0% in version 3, and 95.7% against 95.2% in version 2.

## Open

The target is one slot for each turn, and no slot without a batch. A failed turn still costs 1.1 slots if the liar is silent, and about one slot has no batch.
The complaint leaves at 120 after the slot's start, and a complaint phase and a skip phase precede the next proposal, so its time falls into the next slot.
The worst behaviour is `withheld_commit`, at 2.4 slots for each failed round: it splits the members between commit and skip votes, and forces a repeat.

Not tried:

- A deposed coordinator goes to the end of an order that outlasts the epoch. That makes turns rare, but changes the rule by which headers are verified.
- A derived header, which needs no coordinator. It is the only known way to a batch in every slot.
- A skip vote without the complaint phase when no proposal has arrived. It would save about 130.
