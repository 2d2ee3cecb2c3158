# Format version 3

## Problem

With a `seal_lag` of 2, the certificate of `B`, its seal and all phases of `B + 2` must fit in two periods, so [a leader that does not seal](seal-hold.md) holds back a slot.
A lag of 3 removes that, but version 2 allows an [early seal](early-seals.md) only with a lag of 2. A prototype with lag 3 therefore made every seal final 0.5 to 1 s later.
Three more things needed signed bytes or a new voting rule:

- The adaptive lead must be common to all members.
- A header convicted two members, so 333 took 84 s, even if one proof accused them all.
- `seal_lag` was fixed at genesis, so an existing network could never gain any of this.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Early seals | Only `parent_seal`, with any lag | Rejected. At six sites the seal of `B` often misses `B + 1`, and would then wait for `B + 3`. A restored member could also lack the header that made a seal final. |
| | One for each open batch, recorded once | Rejected. A voter would need the last `seal_lag` headers, and one of them [can be lost](lost-open-batches.md). |
| | One for each open batch, repeated by each later header | Chosen. The head alone shows what is final. Each costs 33 bytes, also when absent, so that the archive keeps one record size. |
| Their order | Only in batch order | Rejected. Each void batch would delay the next seal by a period, also for a client that waits only for that one. |
| | Any order, also on streams | Rejected. The manual tells programs to ignore a batch that is already applied. One that compares with its highest batch would skip the open one, and lose its payments. |
| | Any order in headers and lookups, batch order on streams | Chosen. |
| Which seals are new | Compare with the parent, or stream every repetition | Rejected. A resumed stream lacks the parent, and repetitions add a third to its bytes. |
| | One byte of marks, `repeated_seals` | Chosen. A certificate alone yields its events. |
| Raising the lag | Each batch keeps the lag of its own member set | Rejected. A leader's deadline would never move, but "the due batch is `batch − seal_lag`" would be false in two headers, for anchors, evidence and every verifier. |
| | The first new header records no batch | Rejected. Code that missed the exception would read a sealed batch as void. |
| | That header repeats its parent's outcome, and is marked | Chosen. Its proof is true under the unchanged rule. The mark only keeps streams from reporting the batch twice. It limits a change to one step, since the parent has no older outcome. A descriptor's state batch then never decreases either. |
| Convictions | A field that lists or hashes the proofs | Rejected. The bitmap already has room, and only voters check proofs. |
| | No limit on new members, and still two proofs in a proposal | Chosen. A voter needs a stored proof against each, so a proposal's size and its two verifications are unchanged. The coordinator picks the proofs that cover the most members. |
| The seal deadline | It follows the lead | Rejected. A coordinator could then shorten a leader's window. |
| | Constant in a member set, and enforced by the hold | Chosen. `seal_lag` periods less `max_round_lead_ms`, but at most one period is lost to the lead. At the defaults that is the deadline of version 2, so a gateway's window is unchanged. |

A certificate grows from 629 to 669 bytes at 300 members, and from 890 to 930 at 1,000.
At 300 members a proposal with one new seal, its availability and the longest stamp path has 1,196 bytes, so it fits a datagram by 4 bytes. With two new seals it does not, as in version 2.

### Room for a derived header

A header without a coordinator would take its leader from a ticket that an earlier header has recorded, and its time from the slot. It is not built.
The seal fields already suit it: `DeriveChild` gives it its parent's seals. It must not void the due batch, though, because no anchors stand behind it. It would need

- a kind byte after `version`, and zero roots;
- a recorded ticket, of 84 bytes, in each proposed header, which no longer fits the datagram above;
- a way to leave the due batch open. `raises_seal_lag` is such a repetition, but the window would have to shrink again in the next proposed header.

Version 3 is in no release, so it can still take these fields.

## Measured

Real processes on one otherwise idle machine of 32 cores, with the four scenarios at once on 8 cores each:

```
laketon-lab run scenarios/NAME.json --members 60 --duration 80s --promises-only --format-version 2
laketon-lab run scenarios/NAME.json --members 60 --duration 80s --promises-only --format-version 3 --pipelined-round
```

Both ran one build, alternately, three times. Each cell has all runs in order, in ms. The first run of version 2 waited 67 s for the host's processors, and the others at most 8 s.

| Scenario | Version | Final seal, p50 | Final seal, p99 | Target | Served, % | Time request, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `pace-healthy`, three regions | 2 | 560, 555, 552 | 615, 580, 578 | | 100 | 770 |
| | 3 | 557, 552, 551 | 583, 577, 579 | no slower | 100 | 770 |
| `peak-six-sites` | 2 | 590, 584, 581 | 1,202, 1,103, 1,106 | | 99.94, 100, 100 | 1,081, 1,032, 1,032 |
| | 3 | 590, 585, 585 | 1,143, 1,138, 1,133 | 1,300 | 100 | 1,016 |
| `peak-six-sites-silent` | 2 | 682, 677, 697 | 1,746, 1,221, 2,800 | | 94.8, 100, 96.25 | 1,278, 1,114, 1,835 |
| | 3 | **1,142, 1,136, 1,136** | 1,226, 1,203, 1,213 | 1,400 | 100 | 1,147 |
| `worst-day-silent` | 2 | 1,143, 760, 764 | 1,939, 1,334, 1,322 | | 96.1, 99.99, 100 | 1,376, 1,278, 1,278 |
| | 3 | **1,180, 1,174, 1,175** | 1,382, 1,358, 1,363 | 1,400 | 99.85, 99.97, 99.99 | **1,573, 1,442, 1,507** |

The p99 meets each target. It is that of a seal in `B + 2`, as with a lag of 2, where the prototype's was in `B + 3`.
**With a third silent, the median seal is one slot later than before.** The likely cause, which was not traced: the pipelined round proposes `B + 1` before the leader of `B` has its certificate, so no format could put that seal in `B + 1`.

These runs change the format, the round and the lead together, and another genesis has other coordinators. They have 160 slots and 60 members, so they show neither 99.9% nor the full size.
The late slots of version 2 in the third run of `peak-six-sites-silent` were not traced.

By itself, in the simulator, the format serves every slot at the capacity at which version 2 loses slots to unsealed batches (`TestUnsealedBatchesDelayNoSlotInVersion3`, in both rounds).

## Checks

- Both verifiers agreed on all 5,713 cases of the corpus, whose history now upgrades after batch 48 and raises the lag again after 56.
- The simulator passed 600 scenarios of `TestVersion3Seeds` and `TestVersion3UpgradeSeeds` in the old round, and 900 in the pipelined one. With the adaptive lead, 2,700 more passed in `TestSeeds`, `TestCombinedSeeds`, `TestMoveSeeds` and the upgrades.
  Its oracle derives the final outcomes by batch number, without `DeriveChild`.
  Removing the repetition, the marks or the repeated outcome of a raise each makes it report a violation.
- `TestVerifiersAuditAcrossUpgradeToVersion3` upgrades four processes with the normal commands, and kills members on both sides of the handover.
- On 12 processes, `scenarios/upgrade-to-version-3.json` kept every promise, and so did `gateway-faults.json` with changes to a lag of 3 and of 4.
- Of 61 simulated members, 20 that both committed and skipped were convicted in three headers, 18 of them in one.

One mistake: `DeriveChild` now fills in the inherited seals, which silently repaired the contradiction that a client's test had built on purpose. That test failed until its fixture voided the seal explicitly.

## Open

- A new genesis still has version 2. `protocol.DefaultFormat` selects it for the commands and the lab; the simulator and `nodetest` state their own parameters.
- Members that each have a proof of their own are still convicted two at a time: 20 took 11 headers with `single_conflict`. A node also keeps only the first proof against a member, and so discards a later aggregate.
  The format allows more. A coordinator could add, without proofs, the members that it has held for the 10 s in which proofs reach everyone, at the risk of failed rounds after a partition.
- A lying coordinator that convicts two members in each header is not refused, even if one proof covers more.
- The figures above need a run with 300 members on separate machines, and one of version 3 without the pipelined round.
- A void batch is final one slot later, and ordered streams wait for it.
- No change lowers `seal_lag`. A header would have to decide two batches at once.
