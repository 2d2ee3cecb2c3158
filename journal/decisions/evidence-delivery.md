# Who owns the delivery of evidence

## Problem

[The first design](evidence-reconciliation.md) let the holder of a statement push claims until they were acknowledged. It had seven visit priorities, request
waves with growing redundancy, its own offender list, and worked only between 30% and 85% of a slot. Three things showed that it had to change.

- It lost evidence. Eight invalid votes filled a member's quota for a round, and the proposal that a node then prepared was refused. Offenders shared two checks a slot,
  so 99 of them took minutes. A seal was stored only once its batch was decided, so a restart lost it.
- Its window assumed that a round ends by 150 ms. Across regions the median round takes 200 to 300 ms.
- Its tests passed with parked claims switched off.

## Options

**Sender-owned**, commit `0fbfac0`.

**Receiver-owned (chosen).** A node appends to logs, and peers read them by long poll from a cursor, newest first. The next poll is both the acknowledgement
and the flow control. Two further changes removed the request machinery. A reader that finds a mismatch returns *its own* half instead of asking for the other, so
nobody waits for an answer that a Byzantine peer can withhold. Proofs are gossiped whole, and a poll lists those already held, so there are no false offers.

Both ran the storms of `internal/evidence/storm_test.go` in simulated time: 25 ms for each frame, model signatures, a third Byzantine and silent on the evidence lane,
a partition of 10 rounds. The runs are deterministic. Counts are for each honest node, from the start until 5 s after the last proof, so the receiver-owned ones include about 60 first polls.
The sender-owned design keeps its window, as in the product.

| Storm | Members | Heal to last proof, s | Checks | Frames | kB |
| --- | --- | --- | --- | --- | --- |
| | | sender / receiver | sender / receiver | sender / receiver | sender / receiver |
| two common variants | 300 | 0.38 / 0.13 | 2 / 7 | 422 / 992 | 206 / 206 |
| | 1,000 | 0.68 / 0.28 | 2 / 2 | 1,355 / 2,415 | 1,538 / 993 |
| own variants, one witness on each side | 300 | 3.28 / 1.35 | 198 / 205 | 643 / 953 | 319 / 338 |
| | 1,000 | 3.73 / 1.73 | 666 / 672 | 1,775 / 2,519 | 1,971 / 998 |
| own variants to every node, one round | 300 | 3.65 / 1.53 | 227 / 198 | 559 / 1,292 | 2,572 / 2,440 |
| | 1,000 | not measured / 2.35 | / 666 | / 4,058 | / 20,516 |
| one failed round, all honest, 17 collectors | 300 | | 0 / 0 | 91 / 95 | 10 / 10 |
| | 1,000 | | 0 / 0 | 95 / 97 | 15 / 14 |
| 20 failed rounds in a row | 300 | | 0 / 0 | 233 / 433 | 99 / 185 |
| | 1,000 | | 0 / 0 | 200 / 444 | 182 / 288 |

The missing run was stopped after 15 minutes, at 49 GB. A process's first failed round costs 30 more frames, to ask the collectors' peers for their polls.

The receiver-owned design is at least twice as fast and **sends 1.4 to 2.4 times the frames** in a storm. Part of its speed is a higher peak rate of checks, 15% of a core
against 8%, and no window; the gain of the long poll alone was not separated. A failed round costs both the same, whatever the member count.
It was chosen because it meets 3 s at 300 members, and because a Byzantine peer can only spend its own quota.

The delivery code shrank from 1,226 lines to about 950, and the node's service from 573 to 477. The package as a whole went only from 2,780 to 2,719, and with its log it is
the same size, because the fixes and the exchange with the older release took the rest.

## Wrong guesses

- *A new number for each poll.* After a link change, a page for the old poll made the reader poll again, and the two chased each other without end. A poll now keeps its number until it is answered.
- *The reader alone can keep the interval.* A Byzantine reader polls at once, and honest pairs settled into three frames for each exchange: 132 frames a slot under a flood of distant votes.
  With the writer keeping it, 33. With polls joining any page, 25.
- *A round is over at its first certificate.* In a stall the skip certificate comes seconds after the prepare certificate. It would count as late, and every node would announce it to every peer.
  Readers now retain claims for 64 rounds, so only what is over 32 rounds late is announced.
- *A statement from its signer's own link is that signer's.* An honest collector forwarded a proposal that cited a seal for a batch which the collector had led. The invalid seal made it an offender
  (simulator seed 1510). Cited signatures are now verified first, and blame nobody.
- *A vote of an unknown member set can be dropped.* Two of 1,000 combined seeds hid a conflict that way, at a handover.
- *Reusing a verified half saves checks of proofs, and a request that crosses a poll must be ignored.* No storm went over its bounds without these, so both were removed after the runs above.
  The third storm at 300 members then took 1.8 s, and the others as long as before.

Each of 30 other mechanisms was switched off in turn, and a test of `internal/evidence` failed for each.

## A shared host

The guess that a peak rate alone protects voting was wrong on one host. 300 processes that each verify 99 proofs need about 60 core-seconds at the same moment.
These are single runs of `evidence-flood`, shortened to 8 s of quiet and 16 s of flood, on 32 cores of which **other jobs used a third to a half**, so they compare poorly.

| Build | Slots missed of 32 | Last proof |
| --- | --- | --- |
| `0fbfac0` | 7 | not comparable |
| peak rate only | 10 | 5 to 10.2 s, polled every 5 s |
| checks wait for the commit, or half a slot | 0 | 5 to 10.3 s, likewise |
| the same with the new engine, on a busier host | 25 | 18.5 s |
| and one pairing for both votes of a proof, and four pieces for each wake-up | 11 | 12.9 s |
| and a longer wait, none in a stall, and proofs to accused peers slowed | 17 | 18.3 s |

**No run met the scenario's limits, and the gain of the last two changes is not established.** In a profile of the fifth, the lab had 17 cores and other jobs 11.
The wait is in `internal/hosttuning`, and a node with its own machine does not use it. One pairing for both votes took a proof from 2.6 to 3.4 ms down to 1.8 to 2.1 ms, in three alternating runs on that host.
With one proof for each wake-up, a node on the saturated host checked three a slot, because each wake-up waited for a core.

`evidence-no-quorum` once left 23 members unproved at 300 processes. Both halves were stored at single nodes, and the build still had a fault of the redial limiter that delayed links after a heal.
With that fixed, the last proof came 4.6 s after the heal. `evidence-storm` had every proof within 2.9 s, but **served 7% from 10 s after the heal**, against 95%. A node then received
266 votes and 10 evidence frames in a slot; the cause was not profiled. Honest nodes averaged 3 to 4% of a core in these last three runs, and used at most 69 MB.

In a cluster of 13 with both releases, an upgraded node with an empty disk got the proofs from nodes of `0fbfac0` 60 ms after its start, and the reverse took 30 ms.

In a healthy cluster of 40, evidence was 1.6% of all CPU samples before and 1.9% after. A third of that was opening the file of accepted statements in every slot, which is now done once in 64 records.


## The same scenarios with most of the host

At `c94e67b`, with the cluster at a nice value of -15 and its disks in memory, `evidence-storm`, `evidence-flood` and `liars-convicted` met every limit, and so did the flood on the
real disk at `ea1cb37`. The flood took about 25 cores for 5 s. The storm's 80,000 conflicting votes in a slot took 13 cores, 5 of them in the Byzantine processes, against 3 in a healthy slot.
A host with half of its cores taken has too few for the first, and barely enough for the second. `0fbfac0` was not run under the same conditions.

## Smaller, and tested by mutation

| Non-test lines | `0fbfac0` | First receiver-owned version | Now |
| --- | --- | --- | --- |
| `internal/evidence` | 2,780 | 2,719 | 2,603 |
| with the files on disk and the node's service | 3,622 | 3,561 | 3,461 |

Accusations are derived anew from the held proofs, in place of four kinds of incremental state. Peers' timers and throttled jobs share one list. The tick is unconditional, which
removed the flags that requested it. A conflict is a record, and no longer a record with a list of signers, and retained claims are not merged.
That exposed two faults: an answer could join an entry that had already been sent, and was then lost, and each restart stored an unexpected accepted proposal again.

Larger cuts were rejected on paper:

- *Signed votes in place of claims* would remove the log of answers. But the holder must then verify every unexpected vote, and a member's share pays for one check in 5 s, so it could hide a conflict behind consistent votes.
- *One gap in a cursor* lets each burst of new claims undo the progress through a backlog.
- *Cursors at the writer* save about 50 lines, and send whole logs again after each link change.

**Switching off 30 chosen mechanisms had proved little.** A script then forced each condition and operand of the package in turn, and omitted each call. The tests that take under 0.7 s
noticed 411 of 673 such changes. They missed, among others, restoring proofs from disk, forwarded proposals, forks across two batches, the limit on unread answers, and the checks of a peer's bitmaps.
With the new tests they notice 552 of 664. The rest are mostly checks that a later one repeats, shortcuts that only save time, and guards against damaged input; the slower tests were not counted.
Real gaps among them were the bound of 1,024 answers, the limits while a log is restored, a second vote of one signer in a sum, and a conviction after a proof's keys have expired.
`limits_test.go` has since closed them, and found no fault.
`internal/lab/sim/evidence_mutations_test.go` lists the mechanisms, each with the test that fails without it.
