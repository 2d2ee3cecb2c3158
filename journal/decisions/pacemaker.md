# The pacemaker and the time allowance

## Problem

0fbfac0 had 46 liveness mechanisms, of which 8 corrected others. Its timeouts were estimates, so liars and catch-ups trained them: a restarted member skipped healthy rounds, and a third of silent members
got healthy coordinators replaced. Its time check needed the delay to be under the time bound, so a round trip of 260 ms stopped the chain, including the change that would repair it.

## Choice

One delay bound that follows from the parameters, four rules, and an allowance that grows with the attempt. A model of 300 members over 80,000 slots had ranked the alternatives:

| Alternative | Result in the model |
| --- | --- |
| skip in place of the first complaint | 53% served with clocks within ±80 ms |
| a complaint threshold of `f + 2` | 80% served there, once liars complain too |
| a bound that stays raised from batch to batch | liars held the p99 at 990 ms |
| a readiness message from the next coordinator | 0.01% more served |
| keeping a coordinator across epochs | a liar keeps it too |
| a ticket hold of 560 ms | 46% served across the world |

## Rules that tests added

Each came from a failing test.

| Test | Failure | Tried | Kept |
| --- | --- | --- | --- |
| `RoundsResumeAsLinksAreRestored`, `MembersAreCurrentSoonAfterClocksReturn` | 3 to 7 s against 2 and 3: after a stall the bound is 2.8 s, and each silent coordinator costs all of it | Counting attempts from the last outage fixed only the first (1.0 to 1.7 s). The last skip certificate's latency fixed the second, but one slow certificate during a heal gave 3.6 s. | The wait for a proposal is capped by the lower of the last two such latencies. |
| the same | up to 6 s: a message sent before its link returned was never sent again | | Outstanding messages and the proposal go to each new link. |
| `ForcedAuditsDoNotStallBatches` at 140 ms | 51 batches in 60 slots: after one late batch, collectors began a trip before the coordinator and complained | | A round starts no sooner than one trip after the head. |
| `RoundEndsAfterClocksSteppedBackDuringIt` | a clock that stepped back after the anchor suspended the skip timer for hours | | The anchor check uses the earlier of the anchor and the clock. |
| `WithholdingCoordinatorCannotSuppressSubscriptions` | members that a coordinator left out on a local network waited 177 ms against 50 | Pushing every certificate there would cost 3,600 messages a slot. | Relay subscriptions stay, on local networks only. |
| `MemberSetChangesWhileEveryBatchNeedsRetries` | on machines at 1 s one way, 21 batches and no change in 240 s | | The coordinator of a retry names the set that its own requests produce. |

The cap in the first row is an estimate, and liars can lower it by hastening skip certificates. On a network slower than the base bound they could then fail every round. So from the 64th attempt on, one in eight has the whole bound.
That escape came too late against [a flood of each coordinator in turn](../measurements/scale-under-attack.md), so the cap and the escape now both begin with the eighth attempt.

The coordinator adds the allowance only on a sign that the plain median fails, and only as much as the latest anchor and the wait for a proposal need. Adding all of it in every even attempt
dated headers up to 2 s ahead after dead coordinators had been skipped, and members then waited for that time.

## Audits under loss

A liar with the lowest ticket can show it only to members whose anchors arrive last. About 100 members then fetch 200 anchors each over TCP, and while liars withhold their votes all those transfers must succeed in time.

| Option | Why not |
| --- | --- |
| the coordinator always waits for the last anchors | 10 to 20 ms on every healthy round |
| it waits only after its first audit | that audit costs about one slot in an epoch, which is the whole budget of 0.1% |
| collectors serve the audit | 40 kB still take two round trips from a cold connection |
| prepare once `f + 1` others have | one slow honest member would let a coordinator drop a ticket |
| **a citation 50 ms before the slot, and only cited items bind** | kept, and retransmitted until the slot: a simulated trace showed two lost citations that forced audits and cost a slot |

Tickets are announced 100 ms earlier than before, so an honest one has more time than it had.

## The size of the code

`consensus.Engine` had 223 methods. The voting rules are now 750 lines in `safety`, on verified types, and the pacemaker is 250. But the whole grew from 4,100 to about 5,500 lines, against the aim of making it smaller.
About 650 lines of estimators and hedging went. Retransmission, collectors and complaints added about 700, asynchronous verification and signing 300, and the rules against censorship, stepped clocks and forced audits 350.
The rest is the imports, constructors and exported names' comments of nine packages. A second reader found no dead code.
