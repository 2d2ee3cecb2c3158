# Delivering a round across regions

## Problem

The round had been tuned for 300 processes on one host. On 60 machines in three regions (round trips of 40, 60 and 80 ms), with 99 members silent and 1% loss,
0fbfac0 certified 10 batches in 120 slots. 200 of the 201 remaining members each had to get five messages through one TCP connection in time, and a lost packet cost a retransmission timeout.

## Options measured before the product

These come from a sketch of only the message exchange, with real BLS and fsync, on the same machines. Cells are the wait's p50 / p99 in ms.

| Delivery | Healthy | 99 silent, 1% loss | 99 silent, bursts | Both losses |
| --- | --- | --- | --- | --- |
| one connection, with collectors | 126 / 149 | 471 / 1,059, slots missed | | |
| two connections | 128 / 157 | 188 / 231 | 430 / 789, 65% served | 455 / 857, 61% |
| **datagrams every 20 ms** | 125 / 151 | 193 / 234 | 196 / 242 | 223 / 289 |
| every 10 ms; every 40 ms | | | | 204 / 249; 234 / 289 |
| every 20 ms, no collectors | | | 266 / 358 | |
| votes from all to all | 152 / 183 | | | |

A second connection shares its bursts with the first. Lowering TCP's minimum timeout to 20 ms gave 240 / 428 against 229 / 283 for datagrams. [peer-datagrams.md](peer-datagrams.md) compares the datagram transports.

## Roofline

Propagation depends on the coordinator's region. The processing on the critical path is three fsyncs (0.7 to 2 ms each on these machines), four pairing checks (2 ms each, with cold caches), two vote
signatures, and one batch of anchors (3 ms): about 17 ms. The machines' tunnel adds 1.5 ms to each of the three local hops, and 33 µs to each packet, so 7 ms to a collector's fan-in of 200 and 3 ms to its fan-out.

| Case | Propagation, central to outer coordinator | With processing | With the tunnel | Measured p50, outer coordinator |
| --- | --- | --- | --- | --- |
| healthy | 80 to 100 | 97 to 117 | 120 to 140 | 147 |
| 99 silent | 140 to 160 | 157 to 177 | 175 to 195 | 205 |
| 70, 150 and 220 ms, 99 silent, slowest region | 370 to 440 | 387 to 457 | 405 to 475 | 490 |
| paused coordinator: 175 ms, then complaints, skip votes and three trips | 275 to 345 | 300 to 370 | 335 to 405 | longest wait 452 |

A burst adds up to 40 ms to each phase that it hits twice, because one member can be spared.

## Each change's own gain

The first build had retransmission every 20 ms, 16 collectors and relay pushes. It served every slot of the three lossy rows at once. The rows below each change one thing.
*Machines* is 99 silent with 1% loss, one run of 90 slots; such runs differ by about 8 ms at p99. *Simulator* is 300 slots with both losses unless stated.

| # | Change | Machines, p50 / p99 | Simulator | Verdict |
| --- | --- | --- | --- | --- |
| 0 | first build, each collector forwarding in its own random order | 211 / 249 | 188 / 249 | |
| 1 | a large fan-out leaves the voting loop | 207 / 243 | not modelled | kept |
| 2 | 1 on two goroutines, on top of 3 | 209 / 255 | | dropped: they take the cores from the tunnel and the signer |
| 3 | a second copy to distant recipients after 5 ms | 205 / 240 | 181 / 231; with 1% loss alone 185 against 199 | kept |
| 4 | 8, 12 or 24 collectors, from 3 | 12: 209 / 250 | 8: 182 / 233; 24: 180 / 229 | 16 kept: with 8, a region has no honest one in 13% of epochs |
| 5 | intervals of 10 or 40 ms, from 3 | | 176 / 217; 189 / 266 | 20 kept: 10 ms is 30,000 packets a second at a collector, and a machine moves 20,000 |
| 6 | distant copies after 5, 25, 50 and 100 ms | | 179 / 272 | worse alone; kept with 7, for a third fewer packets on slow paths |
| 7 | the coordinator repeats the proposal to the collectors | | 179 / 234 | kept |
| 8 | distant copies after 5, 35 and 70 ms, from 7 | | 182 / 275 | dropped |
| 9 | each copy to half of the near collectors, from 8 | healthy 147 to 151 / 170 to 176, against 147 to 151 / 167 to 202 | 182 / 277 | dropped |

A trace led to 1. A collector's own commit vote left 5 to 16 ms after its certificate, against 2 ms elsewhere, because the loop was sending. Collectors are 11 of the 201, so they were always the last voters, and their own clients waited too.

The simulator's liars led to 7. One burst on the coordinator's uplink takes the whole fan-out, in 0.5% of rounds. The coordinator ignores retransmitted anchors for a round trip, or it would answer each member four times.
The far region then had the proposal after 188 ms and complained, which with the liars' false complaints was half of the members. That cost 0.3% of the slots under honest coordinators.

**Wrong guess: the number of packets limits the healthy round.** Change 9 without the 5 ms copy cut the votes by 28%, and the wait stayed at 148 / 166.

**Wrong guess: a noisy host.** Half an hour after the machines' clocks had been set, the healthy p99 was 196 ms, the row with clocks within ±80 ms served 96%, and the worldwide row had a p50 of 592.
The clocks had drifted by up to 38 ms from the reference. They are now set every 20 s.

## Not built

- **A central coordinator** would save 20 ms. The order follows from the seed, so it could only come from outer coordinators resigning. Faulty ones would not, and their share of the terms would rise from a third to 60%.
- **Partial aggregates between collectors** would cut the long-distance packets tenfold, but add a local hop and a pairing check to each phase, and overlapping aggregates cannot be merged.

## Covert liars over full epochs

84 epochs of 64 batches served 99.76%, and suggested 99.92% for default epochs. That was too optimistic: `TestPace/covert_both -slots 1100` from seed 9000 on, at 992dd19, served 99.89%.
Most late slots are not at an epoch's start. Retransmitted citations removed the one cause that had been traced before; their gain was not measured by itself.

Traces of four late slots showed two messages that nothing retransmitted. The guess before the traces, that members lacked an anchor or failed the time check, was wrong.

- **A repeat** (seed 9009, a gap of 4.8 s). A member asks for a lost proposal by repeating its anchor, and a repeat has no anchors. Only 8 collectors forwarded it, and three or four
  honest members missed each repeat, where one can be spared. A member that awaits a repeat now asks the coordinator and its collectors for it.
- **A carrier's stamp root** (seeds 9026, 9041 and 9042). False carry requests make every member a carrier. One whose root was lost got no path and audited. The audit's 34 KB take three round trips
  from a cold congestion window, so its vote came 330 ms into the slot, and the others skipped. A carrier now retransmits its root until the slot opens. With the first copy of every root lost, 30 members audited 180 times in 20 slots before, and never after.

With both, and the budgets by role, 80 runs of 1,040 slots from seed 9000 served **99.957%**, with a longest gap of 1.8 s. The worst run served 99.6%. Half of the 36 late slots were at an epoch's start.
Seed 9002 showed two causes of the others. In each, an honest coordinator lost its role and Byzantine ones followed.

- Two carriers lost the copy with their stamp path, and the anchor's next retransmission was 100 ms away. The batch took 361 ms, so everyone complained. A member whose vote waits for that copy now asks for it at once.
  That change came after the 80 runs, and its gain in the share served is not measured.
- The proposal left after 135 ms, and 67 honest complaints joined the false ones. Why the anchors were late was not traced, and nothing was changed.

## Audit requests as a flood

Every Byzantine member can request every audit, and the coordinator cannot tell those requests from needed ones.

| Option | Verdict |
| --- | --- |
| refuse a member that asked recently | not built: late tickets can make an honest member audit in every batch |
| answer such a member only after a delay bound | not built: it would add 175 ms to those batches on a local network |
| a rate of 200,000 anchors a second, the rarest requester first, until the round ends; no rate in retries | kept |

In the simulator, with 333 of 1,000 members that withhold their votes and request every audit, one run of 8 slots gave a p50 / p99 of 140 / 152 ms in three regions, and 97 / 110 on a local network.
[Before](independent-check.md), with another driver of the same attack, those were 281 / 401 and 2,573 / 3,622. The coordinator now sends 16 to 28 responses a slot in place of 333.

## Shares of proved members

An invalid share cannot be proved to others, so each new collector searched for the same forgers. Most of them had been proved for other faults by then.
The first design left the shares of proved members out for half a delay bound. That costs 87 ms in each phase whenever a member that was convicted through its operator's mistake is needed.
The kept design tries the whole sum first, and defers those shares only if it is invalid. `TestSharesOfProvedMembersAreNotSearched` shows that no search runs; the gain on machines is not measured.
