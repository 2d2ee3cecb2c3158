# Finding conflicts that no single node sees

[A later entry](evidence-delivery.md) replaces the delivery that is described here.

## Problem

A vote goes to one coordinator and disappears into an aggregate. Two conflicting votes can each rest at one honest node, in a round that
never ended, minutes before a partition heals. They must meet within 10 s of the heal. At 300 members on 32 cores a signature check costs about 1 ms and a
message about 0.1 ms, so the whole machine has about 320,000 checks in those 10 s, and voting needs a share of them.

## Options

**Plain flooding.** Verify each new statement and forward it to everyone. Built as `floodingNode` in `internal/evidence/storm_test.go`, with every advantage that
was easy to give: one frame for each peer and step, no proofs sent (each node derives them), and only the liars' votes flooded. A second variant stops for a member once it is convicted.

**Claims (chosen).** Announce only unexpected statements, without signatures, and verify on a mismatch.

`go test ./internal/evidence -run '^$' -bench Storm -benchtime 1x` runs both on one storm: 300 members, 99 liars, a partition of 10 rounds, simulated
time and model signatures. The figures are totals over the 201 honest nodes, and the run is deterministic.

| Storm | Design | Checks | Frames | MB | Heal to last proof |
| --- | --- | --- | --- | --- | --- |
| 8 variants a round, 4 to each half | claims | 402 | 63,368 | 30 | proved before the heal |
| | flooding | 1,591,920 | 479,289 | 76,633 | |
| | flooding until convicted | 39,798 | 60,099 | 1,916 | |
| 2 variants, 1 to each half | claims | 428 | 134,549 | 63 | 1.7 s |
| | flooding | 397,980 | 479,289 | 19,158 | |
| | flooding until convicted | 218,889 | 479,289 | 10,537 | |
| each liar's own 2 variants, to one witness in each half | claims | 39,874 | 176,471 | 83 | 4.8 s |
| | flooding | 397,980 | 872,319 | 19,158 | |
| | flooding until convicted | 218,889 | 872,319 | 10,537 | |

Flooding until convicted sends fewer frames in the first storm, because it has no acknowledgements and no retries to the silent liars.

These figures are counts, not times. At 1 ms each, its checks in the two-variant storm need 12 s of all 32 cores, or 7 s if it stops at
convictions; both grow with the length of the partition, because nobody is convicted before the heal.

What each part gains by itself:

- *Sums.* When colluders sign the same two statements, one proof of two aggregates accuses all 99. That is the difference between the two-variant and the
  one-witness rows: about 2 checks a node instead of 198. A liar can take this away by signing a header hash of its own, so the budget is sized for 198.
- *One proof for each accused, only on request.* It caps the one-witness storm at 2 checks for each liar and node, and makes an unrequested proof free of checks.
- *Expectedness.* A healthy cluster sends no frame at all, not even a status.

**Rendezvous nodes for everything (rejected on paper).** Sending claims to a few collectors, drawn from the round, would replace 299 frames for each holder by about 16. It fails when
the other half is expected, such as a late vote at the coordinator or a bitmap that only one node's certificate has: its holder has no reason to tell a collector. Every node would have to
upload its holdings for each disputed round, and a liar can dispute them all.

**Suppressing a claim that many peers have made (rejected on paper).** It would save the 200 identical sweeps after a failed round's proposal. But the 99 liars can echo a claim
to its only honest holder and silence it.

## Details that changed on the way

- *Short salted digests were dropped.* The equivocator chooses both header hashes and, as a peer, learns the salt, so 64 bits fall to a birthday search. A claim
  carries the whole hash: 85 bytes instead of 61 at 300 members.
- *"Compare on arrival" is not complete.* A liar can send one node a vote for a later round, wait until its claim is acknowledged, and then send the expected vote late to the
  coordinator, which announces nothing. So a receiver keeps a claim until its round has settled and compares it again, and whatever arrives after that is announced even if expected.
- *A prepare certificate makes its votes expected*, also in a round that was then skipped. Two certificates for one round conflict only with more than f liars, which is the fork's case.
- *One queue for each member was not enough.* Votes for far rounds would push out a partition's first vote in minutes. They have a queue and a rate limit of their own.
- *No search for a fork's common ancestor.* Nodes announce their certificates backwards until more than f members are accused. That uses the same claims and needs no further protocol.
- *The status is a list of ids, not a bitmap*, because a proof outlives the member set whose indexes a bitmap uses. It is 400 bytes with 99 accused.

## The first version collapsed under honest noise

It sent every claim to every peer, to a sixth of them in each slot. When 200 nodes hold one statement, such as a failed round's proposal or a seal that came too late, that is up to 90,000 frames.
The wrong guess was that this is rare and harmless in the middle of a slot. At 1,000 members a few failed start-up rounds made these sweeps 54% of all CPU, and the cluster never certified a batch. At 300 on
four machines, failed rounds caused sweeps that failed more rounds.

The objection to rendezvous nodes does not hold for the statements that have many holders: a certified proposal or a recorded seal has more than f honest holders, so a secret sample finds one. In the second version those claims
went to 16 rendezvous members and 16 sampled ones, 4 in a slot; a new proof was gossiped; and a slot had at most 50 visits, or 25 while no batch was certified. The price was a probability of a miss, up to 1.5 in 10³, and some delay:

| Simulated | Before | After |
| --- | --- | --- |
| frames for each node after one failed round, 400 members | at least 399, by construction | 62 (58 at 100 members) |
| frames for each node and slot while every round fails, 400 members | 66, by construction | 7 |
| two-variant storm | 203,359 frames, 1.2 s | 134,549 frames, 1.7 s |
| one-witness storm | 268,837 frames, 3.2 s | 176,471 frames, 4.8 s |

Letting acknowledgements carry the deferred claims looked free, but each such claim called for another acknowledgement: 15 frames a slot instead of 9, at 100 members.

## No miss, wherever the liars are

Completeness is a promise, so that probability had to go. Any deterministic scheme must connect the honest nodes after the removal of any f, so each holder needs f+1 receivers. The third version
sends exactly those, and relies on pacing to bound the cost: one frame covers all failed rounds since the last.

- *The rendezvous members are the first f+1 that are linked.* A fixed list of f+1 fails if its one honest member is down. Counting only linked members gives each node another list, but the lowest connected honest id is in all of them.
- *Only a commit certificate makes a proposal expected.* A skip certificate then proves that no node holds an expected half, and the common case, a failed round, needs no sweep of all peers.
- *A holder sweeps all peers only after it has passed the round without a certificate for it.* In a stall nobody has passed it, so a stall does not start 90,000 frames.
- *A rendezvous member checks its own copy* (Ed25519) instead of fetching one, and recent statements bypass the signer's rate limit. Before, a liar could exhaust that limit with junk votes and have its proposal refused.

Two ideas were dropped. Rotating the rendezvous members spreads their load, but one sweep would then serve several lists. Letting the two nodes of a pair alternate their frames about distant votes gave
21 frames a slot instead of 24, but it assumes that both halves arrive together: if one was announced long before, the other waits for two intervals.

Acknowledgements now wait for a frame that is sent anyway, proven liars get no claims, and a peer is not visited again at once while new claims keep coming. All figures are simulated, at 300 members unless stated:

| | Second version | Third version |
| --- | --- | --- |
| frames in a healthy cluster | 0 | 0 |
| frames for each node after one failed round | 62 (400 members) | 187 |
| frames for each node and slot while every round fails | 7 (400 members) | 16 |
| frames for each node and slot while a liar sends votes for distant rounds | 50, by construction | 24 |
| eight-variant storm | 63,368 frames | 40,065 frames |
| two-variant storm | 134,549 frames, 1.7 s | 87,289 frames, 0.7 s |
| one-witness storm | 176,471 frames, 4.8 s | 129,888 frames, 3.2 s |
| 99 liars among the 100 rendezvous members, no link change, eight ways to hide a proposal or seal | | 1.7 to 7.8 s from the statement to the last proof |
| the same, with a double proposal by each liar, during a stall | | 6.3 s |
| a conflict by each liar amid unrelated votes in every round, no link change | | 7.5 s |
| the same at the end of a partition of 150 rounds | | 2.3 s from the heal |

The table under Options has the second version's figures for claims.

## Three more gaps, from a model review

Each has a test in `internal/evidence/starvation_test.go` that failed before its fix.

- *Requests went round in a short cycle.* The cursor moved by a fixed stride, so liars that repeated a claim and answered with nothing kept the honest holder from ever being asked, in 21 of 100 sessions. A wave now starts with the peers that were asked longest ago.
- *Accomplices could displace a parked claim* with 256 claims of their own through the same honest holder. The holder now announces a vote again when its round settles, if it is still unexpected.
- *Claims about old rounds read the archive under no budget*: 82,176 reads in 20 slots for one peer. Refusing the excess would never finish, because liars can flush the cache between two repeats of a frame, so the claims wait in a queue for each peer.

## Gossip replaces the rendezvous members

The third version's f+1 receivers cost each node n/3 claims and as many acknowledgements for a failed round. At 1,000 processes on one host that was 25,000 to 70,000 frames a second, and half of the runs stayed overloaded
and served 0%: the frames failed the rounds that caused more frames. No deterministic scheme can use fewer receivers, so the fourth version gives up certainty for proposals and seals. A holder tells a secret sample of 32 linked peers, 4 in a slot.
Unlike in the second version, a receiver fetches, verifies and forwards what it lacks, so a statement reaches every node. The chance of a miss is below 1 in 10⁹ instead of 1.5 in 10³. Votes still go to every peer.
The budgets for visits, checks and claims now grow with the member count above 300.

| | Third version | Gossip |
| --- | --- | --- |
| frames for each node after one failed round, simulated | 187 | 62 (63 at 1,000 members) |
| frames for each node and slot while every round fails, simulated | 16 | 5.6 (4.8 at 1,000) |
| eight ways to hide a proposal or seal, simulated | up to 7.8 s | up to 3.7 s (3.9 s at 1,000) |
| a double proposal by each liar during a stall, simulated | 6.3 s | 4.7 s (5.3 s at 1,000) |
| 1,000 processes confined to 26 vCPUs; one run with gossip, before the fixes below | overloaded | 100% served, p50 244 ms, p99 433 ms; at most 24,000 frames a second, in the start-up |

A model review of the first gossip commit, `c566f19`, found six faults. Each has a test in `internal/evidence/gossip_test.go` that fails there.

- *Old gossip delayed votes.* A frame carried all that its receiver lacked, so a peer outside the sample got every failed round's proposal before a vote's claim. After 5,000 failed rounds the claim had reached 19 of 299 peers in 6 s.
  Such a peer now gets no gossip, and is rewound if it enters the sample. The third version had the same design for the peers that were no rendezvous members.
- *Gossip could fall behind for good.* Four frames a slot carry 128 claims for each of 32 peers, and liars can sign more. A full frame no longer counts among the four.
- *Fetches delayed conflicts.* They shared one queue, and a request held one claim for each signer, so 200 proposals by a liar kept its conflicting vote from being requested for over 10 s. They now have a queue of their own, which is served second.
- *Refused statements were lost.* A liar within its limits gave two isolated nodes 600 proposals each. After the heal the others took 256 and acknowledged the rest. A statement that arrives 64 or more rounds from its own now goes to every peer.
  The first fix moved unrequested claims to the back of their queue, where the rate limit refused the one that mattered: 9.8 s, and a miss after an unrelated change. In order of arrival it takes 4.2 s.
- *A proposal for a far-future round was forwarded to every node*, and never became a day old. Nodes now fetch nothing more than 64 rounds ahead.
- *A liar could replay certified proposals*, and every node fetched and forwarded them. An expected statement is no longer fetched.

Telling every peer whenever a holder lacks a quorum of links would also cover a liar that exhausts its own rate limit during a long partition. It was rejected on paper: an overloaded start-up looks the same, and would cost n² frames again.
What remains is that liars can keep every node fetching up to 8 old proposals for each liar and slot.

At 1,000 members with 333 liars every simulated case met the 10 s. The closest was that of false offers, at 9.2 s; scaling the request waves too made it 8.2 s. The archive reads and the status sweep needed no change.
One case took minutes of CPU: with a proposal by each liar, comparing one claim read its bitmap again for each of the round's hundreds of held statements. It is now read once.

## A step that scanned every member

In a `perf` profile of 1,000 processes after failed rounds, `AdvanceState` took 13% of all CPU, nearly all in about eight scans of the member table with cold caches. Three bitmaps now list the members that may have a job, parked claims or a visit.
Any input from a peer adds it, and only a check that it has no work removes it, so no new kind of job needs its own bookkeeping. The order of the rotation is unchanged.

`BenchmarkAdvanceState`, thread CPU time of one call with cold caches, three runs before and four after, on a busy machine:

| | Before | After |
| --- | --- | --- |
| 300 members, healthy | 27 to 35 µs | 0.2 µs |
| 300 members, after 12 failed rounds | 35 to 47 µs | 8 to 10 µs |
| 1,000 members, healthy | 87 to 112 µs | 0.2 to 0.3 µs |
| 1,000 members, after 12 failed rounds | 105 to 142 µs | 21 to 25 µs |

What remains is `updateReasons` for the peers that await or owe an acknowledgement. A sweep of all peers still reads each one that it has yet to reach. Caching their reasons was not tried, because every input would have to invalidate them.

## On real processes

`laketon-lab run`, 300 processes on one 32-core machine that ran idle-priority jobs beside them, one run each. These runs, and the simulated partition below, used the first version.

| Scenario | Evidence | Voting |
| --- | --- | --- |
| `evidence-once` | all 99 at all 201 nodes 3.3 s after the heal | no slot missed; p99 wait 171 ms |
| `evidence-no-quorum` | all 99 at all nodes 3.8 s after the heal | none, by design |
| `fork` | 150 liars, all proved at all 150 honest nodes before the heal | all halted |
| `evidence-flood` | 51,700 proofs a second sent; 99 accused; at most 180 KiB on a node's disk | no slot missed; p99 wait 219 ms against 135 ms before the flood |
| `evidence-storm` | all 99 at all 201 nodes before the heal, with about one proof at each node | **29 of 120 slots missed**; after the heal 65% of waits ended within the slot, where the scenario expects 95% |

The storm's miss is open. Its liars send 99 × 8 × 100, about 80,000, single votes in each round, on the voting lane and during the voting phase. At 0.1 ms each that is
half of the machine's whole slot, and each one wakes the receiver's voting loop. That explanation is arithmetic, not a profile.

With simulated time at 300 members, a 5-minute partition in which each liar also sends 4 unrelated votes a second was proved 3.7 s after the heal. During
such a partition every node always has a new claim, so the cluster sends its full 20,000 frames a second. A healthy slot costs the machine 23 µs.

A wrong guess about the tests: the first lab runs could end with no conflict at all, because a vote for a lying coordinator bypassed every behaviour.

## Flooding on real processes

Commit `48a60c8` replaces the machine by `Flooder` in real nodes. It keeps the service's window and pacing, has no budget of checks, encodes a frame once for all peers, and checks proofs before statements.
`LAKETON_FLOODING` selects the variant. `laketon-lab run scenarios/evidence-storm.json --members 13 --duration 30s`, one run each; totals of the 9 honest nodes' `/metrics` after 28 s:

| Design | Checks | Frames | kB | CPU, whole process |
| --- | --- | --- | --- | --- |
| claims | 27 | 686 | 62 | 6 s |
| `all`: every first-hand statement and proof | 8,289 | 15,797 | 16,593 | 21 s |
| `unexpected`: none that a certificate agrees with | 5,933 | 11,194 | 10,477 | 17 s |
| `until_convicted`: also none of an accused member | 200 | 971 | 554 | 5 s |

Every design proved all 4 liars at all nodes. The runs shared a busy machine at idle priority, so their waits mean nothing. At this size flooding until convicted is as cheap as claims: in this storm each node receives both halves itself.

At 300 processes on one host, with the unscaled scenario; one run each, totals of the 201 honest nodes at its end:

| Design | Checks | Frames | MB | CPU, whole process | Last proof after the heal | Served from 10 s after the heal |
| --- | --- | --- | --- | --- | --- | --- |
| claims, `20ce9f6` | 264 | 211,000 | 98 | 489 s | held before the heal | 100% |
| `until_convicted` | 224,000 | 18.5 million | 11,407 | 1,387 s | 15.7 s | 100% |
| `all` | 169,000 | 14.1 million | 9,355 | 1,346 s | never at some nodes | 42% |

Both kinds of flooding saturate the host and break the 10 s promise. `all` has fewer checks only because it falls behind.

## What a flood costs an honest node

`BenchmarkFlood`, at 300 members: a flooded frame costs the machine 14 µs, an accused member's vote 0.07 µs, and one `Advance` 40 µs. Every frame inside the window used to wake the service for an `Advance` of its own.
Frames now share a pass in each 1/16 of a period. An accused member wakes nothing: two of its frames a slot are queued, and its votes are dropped on the link's goroutine. Syncs used to start as late as 85% of a slot and
share the disk with the next round's vote log; they now start between 30% and 50%.

The guess that the service was the main cost was wrong. `perf` over a whole run at 31 members, one run each, as shares of all processes' CPU:

| | Flood, before | Flood, after | Storm, before | Storm, after |
| --- | --- | --- | --- | --- |
| evidence service | 4.0% | 3.0% | 2.1% | 2.3% |
| link readers: system call, TLS, decoding | 11.2% | 10.8% | 10.5% | 11.3% |
| Go scheduler | 13.1% | 13.3% | 12.6% | 13.6% |
| liars' senders | 6.3% | 6.6% | 4.7% | 4.9% |

What remains is paid before the evidence code sees a frame, so only the transport's budgets can cut it.

## A fork that a restart forgot

The fork reached the disk through the service's next pass and the writer's next sync, while the status said `fork` at once. The voting loop now syncs it before it logs or publishes anything. That is the loop's only
wait for a disk, and it has halted by then. A restarted node answers `fork` from its first request.

## A restart that no peer noticed

Of simulator seeds 1 to 10,000, seed 3684 failed: one of four members had no proof after 10 s. The guess was that a replaced disk had taken one half of the conflict and
that the check should excuse it. That was wrong. A trace of the frames showed that all three honest members had the proof at 2.4 s. At 11.3 s one of them restarted from an
old backup within 11 ms, and no frame was ever sent to it again.

A node repeats its status when a link comes up, and the links reported only the *number* of a peer's processes, which had stayed at 1. The new process sent nothing
either, since it had nothing to announce. The real transport had the same gap, and a wider one: after a power loss no connection is closed, so the new process links while the dead
one still counts, which on an idle link lasts one to two minutes.

The transport now also reports that one process has replaced another. A greeting from each new process would have worked too, at a frame for every pair of nodes in a healthy start.
`TestProofsReturnToAProcessThatReplacesAnotherWithoutALinkOutage` and `TestRemoveStaleLinkWithoutReportingSecondProcess` cover the two sides. The check is unchanged.
