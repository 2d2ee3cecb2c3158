# Group collectors

## Problem

Every member sent each vote to the coordinator and 16 collectors, two or three times. At 300 members in three regions a member handled 135 frames a slot,
a collector 1,870 and the coordinator 4,060. Both grew with `n`, and every collector searched all shares for forgers.

All figures are from `TestPace` in the simulator, one seed and 10 to 60 slots each. They show frame counts and typical waits, and cannot show 99.9%.
Frames are in and out together, as the mean of a role in a slot.

## Decision

Members of one site form groups of at most 128, with 6 collectors each, which exchange verified sums. A set without sites is the same mechanism
with groups of up to 384 and 16 collectors, so a version 1 set of 300 has one group and its former topology.

| 300 members, no lead | Wait p50 / p99, ms | Member | Collector | Coordinator |
| --- | --- | --- | --- | --- |
| healthy, before | 104 / 106 | 135 | 1,870 | 4,063 |
| healthy, after | 106 / 108 | 55 | 576 | 1,896 |
| 99 silent, both losses, before | 176 / 200 | 169 | 1,827 | 3,633 |
| the same, after | 175 / 217 | 67 | 642 | 1,469 |
| six sites, before | 204 / 270 | 168 | 2,225 | 4,826 |
| six sites, after | 212 / 269 | 70 | 674 | 2,617 |

"After" has groups, 2 pushes instead of 12, and backoff for near recipients. They were not run separately. By message kind, the pushes are 20 of the 80 frames
that a healthy member saves, and the groups nearly all the rest. With the lead of 200 ms, the three cases have a p99 of 41, 77 and 140 ms.

The topology alone, with that lead and all other changes in every row:

| 300 members | Topology | Wait p50 / p99, ms | Member | Collector | Coordinator |
| --- | --- | --- | --- | --- | --- |
| healthy | one group, 16 collectors | 28 / 39 | 119 | 1,951 | 3,613 |
| | one group, 8 collectors | 29 / 39 | 75 | 2,114 | 3,568 |
| | three groups | 30 / 41 | 50 | 533 | 1,300 |
| 99 silent, both losses | one group, 16 collectors | 48 / 88 | 150 | 1,821 | 3,170 |
| | one group, 8 collectors | 49 / 88 | 99 | 2,049 | 3,100 |
| | three groups | 49 / 76 | 59 | 562 | 1,057 |

A released commit vote takes one wide-area hop, two local hops and three sequential pairings: the sum, the certificate and the member's check.
That is one local hop and one pairing more than before. An unverified sum would save the pairing, but a forger could then get an honest collector blamed.

## Anchors

| Coordinator | Direct | In bundles |
| --- | --- | --- |
| 300 healthy: frames; CPU ms | 1,311; 46 | 341; 19 |
| 300 at six sites | 2,527; 88 | 960; 42 |
| 300, 99 silent, both losses: wait p99, ms | 77 | 129 |
| 1,000 healthy: frames; CPU ms | not run | 882; 41 |

A bundle exceeds a datagram, so it takes TLS, where a lost segment costs over a round trip. In the lossy run the members fell back to direct anchors,
which cost one slow slot; the cause was not traced. Bundles also cost a member 4 frames. So they are used only above 384 members.
At 390, with a third silent and both losses, most slots had direct anchors again, and the wait was 50 / 120 ms.
The coordinator still sends each member with a stamp root its own path: 399 copies in the run at 1,000, and up to 1,000 under full load.

At 1,000 healthy members the wait was 31 / 49 ms, with 54 frames at a member and 976 at a collector. With 333 liars and an honest first coordinator, all 20 slots were served at 48 / 53 ms,
and the coordinator handled 2,528 frames. The highest count of one node in one slot was 3,047 healthy and 5,457 under attack; a ticket or seal goes to all 999 others.

With 333 liars on 125 machines of 40,000 packets a second, 80% of the pairs in 20 slots were served, and the busiest node had 19,106 frames. The cause was not traced.
In another 10 slots without a cap it had 7,179, and honest members sent their anchors directly: 1,586 a slot.

At 3,000 healthy members, all 4 measured slots were served at 33 / 43 ms. The simulation took 17 minutes and over 20 GB. A member handled 54 frames, a collector 1,542
and the coordinator 7,024, because most members were sending their anchors directly. They had probably fallen back during the start; that was not traced.

## Sums and evidence

[A later fix](../bugs/statements-in-unlisted-messages.md) reversed this decision. Sums stayed outside the evidence table. An honest collector stores each vote that it adds, and a receiver uses a sum only to form a certificate, which is evidence.
What remains is a vote that only Byzantine collectors received and that no certificate contains. It changes no honest decision, and they could hide it by sending nothing.
`TestVoteInSumIsProvedOnlyByItselfOrInCertificate` has both sides.

This is a choice, not an impossibility. Treating sums like redundant certificates would prove that vote. By reasoning, not measurement: a collector at 1,000 members gets 118 sums a slot,
an honest one can exceed the 4 unverified entries of a round and would be throttled, and a failed round would cost a pairing and a claim for each sum.

## A second reading of the bundles

A coordinator ignored a bundled anchor while it held an early anchor of that member for the same attempt, even an expired one, whereas a direct anchor replaced it.
The member then counted only after its fallback. Both now follow one rule. This was found by reading; no run showed it.

The simulator's many refused time requests with a silent third were those of the silent members' own clients. It now counts only honest members' refusals.

## Rejected

| Option | Why |
| --- | --- |
| Simply fewer collectors | Each still gets `n` votes. With `f` liars, a region of three has no honest one of 8 in a computed 13% of epochs, against 2% with 16. |
| Groups that members choose by round trip | It needs no sites, but a liar that votes in two groups makes their sums overlap. |
| Repeating a vote to one collector in turn | Two lost votes reach different collectors, so no sum is complete. Collectors ask for missing votes instead. |
| Groups of about `4√n` | At 3,000 a bundle exceeds TCP's initial window, which costs a round trip. |
| 8 pushes after an omission | Members that liars left out entered a round 90 ms apart, against a limit of 75. With 12 they meet it. |
| Storing sums as evidence | About 50 more records a phase at each collector. A vote that has any effect is in a certificate, which is stored. |

## Limits

- With `f` liars, all collectors of a group lie in about one epoch of 729. The members then fall back to the coordinator, which can cost one slot, or two if anchors fall back separately.
- Sums from the impaired members' groups come in several steps, so a collector at six sites receives 185 a slot, against 26 in three regions.
- A single group of 300 still searches all 300 shares for forgers.
- Members bypassed their collectors for 32 periods or more after any late proposal. [A later change](large-sets.md) shortened that.
- A chained anchor, and any anchor of a retry, goes directly to the coordinator.
