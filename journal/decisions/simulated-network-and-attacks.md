# A simulator that sees loss, CPU time and timed attacks

## Problem

The simulator passed while the product certified 10 batches in 120 slots on separate machines with 99 silent members and 1% loss. It dropped
whole messages, which TCP never does, and so missed that one lost segment holds up a connection for 200 ms. It charged no CPU time. Its liars
delayed by fractions of timeouts that no longer existed. Its oracle saw no ticket that lost before it was announced, no conviction that was
left out, and no stall before the faults ended. Evidence and member changes never ran together.

## The network

Packets are lost singly and in bursts. A datagram goes with its packet. A stream is ordered, and repairs a loss after 1.25 round trips if later
data reveals it, and otherwise after a timeout. The model has no congestion control beyond slow start. A wrapper around the signature scheme
counts verifications, so the engine needs no hook, and work on the voting loop is told from work in a job by who calls it.

The engine of 0fbfac0 calibrates it. The simulated runs have 40 slots at 300 members.

| case | separate machines | simulator |
| --- | --- | --- |
| healthy, p50 / p99 | 194 / 267 ms | 210 / 223 ms |
| coordinator killed every 5 s | 97.0% served (with pauses) | 97.4% |
| 99 silent, 1% loss | 0%; 10 batches in 120 slots | 0%; 1 in 40 |
| round trips up to 220 ms, 99 silent | 0%; 47 batches in 120 | 0%; 19 in 40 (with a bound of 400 ms) |
| 99 silent, clocks within ±80 ms | 93.3% | 100% |

It reproduces the collapses and understates the tails: it has no scheduler noise and no slow sync.

## The liars

A timed attack is data: for the proposal and each certificate, a group size and the timeout before or after which it arrives. The liars' own
engines run the round among themselves, and only their messages to honest members are held or dropped. That costs no signature, which matters
for 333 real processes on one host.

| wrong guess | what showed it | change |
| --- | --- | --- |
| A group of 170 of 201 can be scaled to any cluster. | At 30 members, 11 of the 21 honest ones are collectors, and pass everything on. Most attacks had no effect. | Groups leave out collectors, and the test uses 48 members. |
| Eight invalid votes can share one signature. | The attack failed against the evidence code that it was known to beat, which dropped equal signatures first. | Eight signatures, right ahead of each copy of the proposal. |
| A second seal of any digest can be hidden. | A lower digest is cited in anchors, and so spreads. | The mislabelled seal has the higher digest. |
| A liar can forge as a voter and still coordinate. | Members skip an expelled or proved coordinator at once, so forging coordinators never got a turn. | In `all`, a third of the liars expose themselves only as coordinators. |

Each attack test was run against the engine and evidence code of 0fbfac0, and changed until it failed there.

## The oracle

The oracle computes every honest ticket from the keys, so it also sees one that was never announced. It judges an election only if no fault has
touched an honest member, or a path between two, for three batches; nothing that a liar does counts as a fault. That is 10 to 19% of the batches of
random seeds, and nearly all in the attack tests.

One check had to be replaced. It required an instant at which the honest median clock was within the bound. That was false in 2 of the first 300 seeds, and is so
for any protocol: when most clocks step during a vote, the median can jump across the bound, or the signers' clocks can be right one after another.
The oracle now requires a majority of honest members whose clocks were each within the bound. Without steps, that implies the old check.

## What it found

| fault | found by |
| --- | --- |
| Voters never offered an omitted member set, so a coordinator could keep out its own removal. | directed test |
| After a long stall, each silent coordinator cost 2.8 s. | directed test |
| Collectors started a late round one trip before the others and complained, so one late batch made the next one late. | directed test |
| A coordinator that committed just inside the slow limit kept a stamp out for over 2.6 s. | a timed attack in an existing test |
| A clock that stepped back during a round postponed the skip vote by the size of the step: a stall of hours. | 1 of 2,000 seeds |
| A liar got an honest collector expelled, by having it forward a valid seal under a wrong batch number. | 1 of 2,000 seeds |
| A leader that rotated its keys and restarted signed its last seal again with the new keys, and was expelled. | about 1 in 18 combined seeds |
| A conflicting vote that arrived before its member set was dropped. | 2 of 1,000 combined seeds |
| A burst on the coordinator's uplink took every copy of the proposal. With false complaints, that failed 0.3% of the rounds. | 5,150 slots at 300 members; runs of 100 slots had met every target |
| During a long run of repeats, a member retransmitted the commit vote of each, and was expelled for flooding. | 1 of 10,000 seeds |

Sending the proposal to the collectors again, unasked, took the late slots away from epoch starts from 16 in 5,150 to 4 in 5,376. Other changes landed between those two runs.

## Speed

A slot of 300 members in three regions has about 35,000 messages, and costs 0.25 s of CPU, or 0.5 s with active liars. The profile is flat, and led by
map lookups in 300 engines that miss the cache. A random seed costs about 0.3 s.

| change | gain |
| --- | --- |
| The in-memory vote log reuses its write buffer, and a retransmission is encoded once | 21.1 to 19.4 s for 60 seeds; 33.6 to 33.2 s for 100 slots at 300 members |
| of those, encoding once | at most 1.5% where retransmissions are most frequent; not kept |
| A radix heap of event values; no closure for each delivery; a heap of at least 256 MB in tests | not measured separately |

So 80 epochs of 1,024 batches at 300 members take about ten hours of CPU. The runs are independent, and `-seed` spreads them over machines.
