# An independent check of the promises

## Problem

The lab's checker and scenarios grew with the system, so they can share its misreadings. Its honest members also run inside a wrapper,
on the genesis member set, with one or two kinds of fault at a time.

## Method

Commit `3430d09` (first `afb7e73`) has a second driver and checker, model-written from the documentation without reading the lab's load, history or checker.
It is not in the tree, because two harnesses for one job would have to be maintained.

- Honest members run the `laketon` binary. Member changes and audits use its commands.
- One 300 s plan overlaps three partitions (with a quorum, without one, and one-way), four power losses, clock steps, 30 s pauses, kills,
  empty and old disks, three evidence storms, a member change and key rotations, under uneven load. It ends with every lying behaviour, and then silence.
- The TypeScript verifier checks every distinct document. Partitions, outages and clock offsets are taken from the record, not from the plan.
- Each of the 40 rules has a planted violation that it must find. A rule that never applied fails the run.

## Runs on one machine

Each driver had its own network namespace, so partitions were real. A power loss was SIGKILL. Runs with clock steps had to use the lab's wrapper for honest members too.
The machine was shared, and the runs had idle priority.

| Seed | Members, drivers | Clock steps | Result |
| --- | --- | --- | --- |
| 1573630255 | 31, 10 | yes | stalled from 240 s: the harness had stepped all clocks but the two joining members'; late refusals |
| 163177425 | 13, 3 | no | late refusals; three hosts gave no partition without a quorum |
| 2352523105 | 31, 10 | yes | late refusals |
| 1272414912 | 31, 10 | no | late refusals, and an 8 s stall under every lying behaviour; drivers woke up to 1.1 s late |
| 37639484 | 30, 10 | yes | late refusals and one failed connection; drivers woke up to 0.9 s late |
| 1175020834 | 31, 10 | yes | late refusals, while drivers woke up to 1.6 s late |
| 1944318398 | 31, 10 | yes | no violation in 498 batches, 189,035 requests and 68,243 events; all 40 planted violations found |

No run had a wrong or vanished answer, an accused honest member or a late proof. Only the last had the processor nearly throughout.

## Runs at 300 processes

Ten machines of 8 vCPUs, 99 liars, real partitions, power losses and clock steps. Each run had about 500 batches, three or four handovers and 407,000 requests, and took 5 minutes.
Each record and verdict was model-reviewed, independently of the product.

| Commit | Seed | Result |
| --- | --- | --- |
| `113876a` | 501366478 | **four liars stayed unproved for 45 s after a heal**; the other 39 rules held |
| `d296742` | 374941013 | no violation, after one rule was corrected; that rule had failed 21 of 590 cases |
| `d296742` | 501366478 | no violation, under the old rule and the new |
| `fe34db5` | 587238715 | no violation of 42 rules; the review of its stalls found a fault, below |
| `15663a8` | 521473758 | no violation; a stall outlasted its heal by 7.5 s; the review found a gap in the last fix |
| `d5724c7` | 885402053 | no violation; every proof within 2.3 s of its heal, and every refusal of a running node within 2.7 s |

**The fault.** The liars signed conflicting votes in the last round of a member set. A partition then separated the halves, and every machine lost power. A restarted node restored its statements before it had a head,
counted the retired set as expired, and dropped them. `d296742` keeps them, and supplies the head first. Handovers fell at other moments in the two later runs, so only
`TestStatementsOfRetiredSetSurviveRestart` and `TestRestoredConflictOfRetiredSetIsProved` show that the fix works.

**The corrected rule** demanded a leaderless report during the cluster's stall, from nodes that had been cut off earlier and had already reported the same round. An earlier report of that round now counts. A second reviewer found it as strict for the promise,
except that a report from before a restart would also count.

**Two more rules** were added for the last three runs (commit `b511328`). Thirteen liars each give one honest node on either side of a partition one of two proposals, seals or statements of a retired set; seven pairs also cross the power loss everywhere.
With `d296742` reverted, that rule fails at 31 members. The first storm has 53 liars instead of 66.

**A stall that broke no rule.** With seed 587238715 the cluster stalled from 152 to 186 s, while nine honest members were paused. The liars refused headers that convicted on a retired set's proof, which they lacked. That exceeds f, but
reading the rule showed a stall within f: a proof that reaches only some members before it expires is proposed for good. `74d9060` stops that, and `TestExpiredProofFailsNoRound` covers it.

With seed 521473758, four rounds after a heal each failed at the longest timeout, 2 s. Their coordinators were not identified. The simulator later showed [stalls of that length](peer-links.md#which-links-return-first) from the order of redials. The last split conflict of that run took 8.3 s.

**The thinnest margin:** on `d296742`, the last proof list was complete 8.6 s after the heal that followed the power loss everywhere.

## Runs at 300 processes on one machine

Ten network namespaces on 32 vCPUs, with a real power loss through a shutdown of each host's file system. Clock steps were simulated, so only the two joining members ran the `laketon` binary. The harness is `07ceee9`.

| Commit | Seed | Batches, requests | Violations of 42 rules | Slowest refusal | Last proof after a heal |
| --- | --- | --- | --- | --- | --- |
| `bf9e221` | 1126299182 | 483, 409,131 | 0 | 2,972 ms | 5.9 s |
| `1031be4` | 2125102382 | 529, 413,745 | 0 | 2,666 ms | 5.6 s |

A run of 31 members on `bf9e221` (seed 3676221975) had no violation, and found all 42 planted ones. These broke no rule:

- The first run stalled for 9.5 s beyond f: 57 liars refused the header, the two joining members' clocks were 1 s off, and six members were killed in turn. A restarted member then needed 4 s to pass its horizon.
- Both runs reported `clock_disagreement` while the honest clocks agreed, under load and while a quorum needed the liars' anchors. The exact cause was not confirmed.
- In the second, one certificate came 782 ms after its slot's start, when the final sweep of the archives raised the load to 37,000 requests a second.

No rule covers a dropped ticket, the cost of a failed coordinator, or overload, and the plan never delays commit votes. Those rest on the simulator and the scenarios.

## New strategies against the rebuilt round

A model that wrote none of the code read it against each promise, and wrote the strategies below. The result is model-reviewed. None certified two headers, moved a time
beyond its bound or chose a leader. Each test of a fault failed before its fix. The first six tests are in `internal/lab/sim/coalition_test.go`.

| Strategy | Before | Fix | After | Test |
| --- | --- | --- | --- | --- |
| With a time bound of 400 ms, date each header into the next slot, and end the batch just within two delay bounds. | 20 batches in 40 slots; the coordinator kept its role | Complain of such a header too. | 39 batches | `CoordinatorThatPostdatesIntoNextSlotLosesItsRole` |
| Show each honest member another rotation, then fail two rounds as the epoch starts. Every retry named a set that the voters refused. | a gap of 6.5 s at 13 members; by computation up to 56 s | Only every second attempt names a set that was not disseminated. | 0.86 s | `DivergentRotationsDoNotStallRetries` |
| On a local network, a slow coordinator's four successors discard the complaints. By computation, one epoch in 270 starts that way. | it kept its role for all 40 slots | One more recipient, which differs in each round. | all five replaced after 14 batches | `ByzantineSuccessorsCannotDiscardEveryComplaint` |
| Honest members are 1 s apart, and Byzantine ones hasten each skip certificate over fast links. | no fault: a batch in attempt 26, after 15 s. Without the one whole bound in eight, none in 1,555 rounds. | | | `HastenedSkipCertificatesDoNotStopSlowNetwork` |
| Repeat anchors, proposal requests and audit requests every 5 ms. | no fault: one answer of a kind in 20 ms, and one audit response | | | `RepeatedRequestsGetBoundedAnswers` |
| Resign just after each batch, so that members skip before the next tickets are announced. | no fault: all anchors cite one ticket. They do not if a skip vote takes an early anchor before the slot. | | | `ResignationBeforeTicketsDoesNotLetSuccessorChooseLeader` |
| After a reinstatement, send a conflicting vote to a node that is cut off from that handover. | dropped as the vote of an accused member | Keep the votes of a member set that is unknown or reinstates their sender. | kept | `node.AccusationThrottlesOnlyVotesAndWakeUpsUntilItEnds` |

Naming the set only in the very attempt that certified the head was tried first. It kept the change from passing at 1 s one way.

Seed 3984 of `TestSeeds` showed one more fault. In a run of repeats, every commit vote stayed in retransmission, and honest members expelled each other as flooders. Ending it
three rounds later still flooded. Now only the latest is retransmitted (`RunOfRepeatsKeepsCommitVotesWithinDatagramBudget`).

The remote signer and the observer were only read, because the simulator has neither. No way was found to obtain a conflicting or arbitrary signature.
The draft of the observer accused a member on a leaked retired key while it lacked the handovers, and let each faulty source delay the repair of a gap by 10 s.
The signer let one node hold every session, and peers' probes queue ahead of a vote. `016be05` and `fa1ff43` fix those four.

After the last fix, `TestSeeds`, `TestCombinedSeeds` and `TestHandoverSeeds` passed with `-seed 710000 -seeds 1200`.

### Costs

Every Byzantine member can request the audit of every proposal. The coordinator cannot tell those requests from needed ones, because a withheld ticket or seal gives them a valid reason.
These are single runs of 8 slots, with withheld votes, before [responses had a rate](wide-area-round.md#audit-requests-as-a-flood). The simulated uplink has 1 Gbit/s and one queue, so certificates wait behind the responses.

| Members | Network | Wait p50 / p99, ms | With the requests |
| --- | --- | --- | --- |
| 300 | three regions | 117 / 139 | 118 / 139 |
| 300 | local | 17 / 19 | 64 / 67 |
| 1,000 | three regions | 108 / 118 | 281 / 401; every slot served, but 4 failed rounds |
| 1,000 | local | 27 / 29 | 2,573 / 3,622; **1 batch in 8 slots** |

Two more costs are computed and untested:

- After a long stall, a Byzantine coordinator can show a postdated proposal to just enough members to prevent a complaint certificate. Its round then lasts up to 9.6 s.
- The holder of the lowest ticket can give each member another valid proof of it. The coordinator then verifies 201 of them on its voting loop, in about 15 ms.

## The rebuilt round on 60 machines

A model that wrote none of the product wrote `scenarios/hosts-combined.json` from the documentation. The result is model-reviewed.
It ran once, on `992dd19` with seed 4711: 300 members in three regions, with round trips of 40, 60 and 80 ms and 1% loss. 99 lied. 189 honest members upgraded from
`0fbfac0` to the `laketon` binary, and 12 ran the lab's wrapper to step their clocks. Both partitions and both power losses were real.

**All 25 promises of the checker were exercised, and none was violated**, in 638 batches, four handovers and 387,563 receipts. Every expectation held.

| Time | Faults | Result |
| --- | --- | --- |
| 0 to 55 s | the upgrade, and a handover between the releases | a batch in every slot |
| 55 to 115 s | 60 active liars, pauses, clock steps, 26 empty or old disks, a handover, six machines cut off | all 22,614 pairs served; a member with a lost disk voted within 3 s |
| 123 to 142 s | 99 active liars; the regions separated | no batch; all 201 honest members reported `no_quorum`. After the heal was due, all were current in 1.9 s and listed all 64 accused in 2.1 s. |
| 147 to 200 s | 60 active liars, power loss of three machines, a reinstatement | all 20,833 pairs served |
| 216 to 222 s | 99 active liars; power loss of all machines | all current 4.7 s after the first process started |
| 245 to 300 s | 99 liars with every behaviour, a handover | every slot under an honest coordinator served; one late slot under a lying one |

A separate script checked the record again, without the lab's code. Each batch had one header, in a later slot than its parent, and a certificate of 596 bytes.
Each receipt's time lay within 250 ms of its request's interval by the machines' clocks. The eight accepted seals that ended void were all submitted after their deadline.
The TypeScript verifier accepted the four handovers, all 160 distinct proofs, and random samples of 250 certificates, 250 final rounds and 250 final seals.

These broke no promise:

- During the upgrade, 690 of 73,060 time and stamp requests were refused as `not-included`, mostly by nodes of the old release. Another 178 were just after the power loss of all.
- 69 refusals took over 3 s. They were sent during the pause of ten members, and answered as it ended.

**Not exercised:** remote signers, observers, second processes, one-way partitions, burst loss, disk errors, joins, removals and parameter changes. Liars were inactive until the upgrade had ended,
and coordinated only eight terms, so most coordinator behaviours did not occur. Only the 12 wrapped members show that votes were saved before they were sent.
The history keeps no receipts, so the second verifier saw none. A power loss takes up to the last second of the clients' record.

**Two faults appeared in the rehearsals** on virtual hosts, and were fixed before that run.

| Fault | Fix | Test |
| --- | --- | --- |
| A power loss of all nodes voided the seals of both open batches, because the seal log was synced only at shutdown: 10 of 10 in five power losses of seven members. | Sync each seal, outside the voting loop: 0 of 10. On 60 machines, the one open batch with an honest leader kept its seal. The cost of the sync was not measured by itself. | `seallog.PutSealSyncsBeforeItReturns` |
| A power loss took a client's buffered record of its seal request, so `one_seal` reported a digest that nobody had submitted. | Record the request before sending it. | `load.RecordSealRequestBeforeSendingIt` |

Both rehearsals of the whole timeline, with 24 and 36 members, broke no promise but missed a limit on pace. The machine was overloaded: during their stalls, of up to 16 s, nodes reported `vote_log_slow`.
Some also reported `clock_disagreement` then, although they shared one clock.

## Fuzzing

Each of the 35 Go targets ran for 10 minutes on one core, for 23,000 to 7.6 million inputs. One failed: the frame decoder accepted an empty last chunk, so a frame had two encodings. It now refuses that, and passed another 10 minutes.

A second pass on `d32140f` made `document.NewEvidence` panic on an oversized bitmap, which only an unverified input can have. It now returns an error. One other target ended with the fuzzing engine's `context deadline exceeded` at its time limit, and no input. Both passed another 10 minutes.

## Findings on one machine

- A time request is refused after 2.8 s, which leaves 0.2 s of the promised 3 s. A starved node misses that. With seed 1175020834, the 5,456 refusals
  that were not near a late wake-up of a driver took at most 2.94 s. The timeout is now [2.6 s](independent-review.md#precomputation-batch-checks-timeouts-and-pacing).
- A joining node closes and reopens its API when a header names its set, so a few requests fail. The checker excuses this before the node is a member. The socket now stays open.
- The lab's liar does not follow a handover. The branch adds that.
- Four documented behaviours had no test, and now have one: the start and the expiry of the client's interval, the limit on exports, and that
  a restarted leader does not seal an earlier batch. [The table of promises](../../docs/concepts/promises.md) names them.

## Wrong guesses

- The first checker required every node to report a stall 3 s after the cluster's last batch. A node that has just caught up on that batch
  rightly reports `voting` for one slot, so the rule now counts from the node's own last batch.
- The failed connection was probably one that the client had opened and left unused until the node closed it. The driver now closes those first, and records the error.

## A lost ticket in `key-on-both-sides`

One run at 300 members on an idle host (992dd19, seed 1, no Byzantine member) failed `lowest_ticket` in 1 of 35 cases. Batch 53, at 35.7 s, had leader 123, although member 233 had a lower ticket.
The partition had healed at 25 s, and batches had resumed only at 33 s. The cause of both was [the lab's router](../measurements/one-host-faults.md#a-lost-ticket).
