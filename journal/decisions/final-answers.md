# Answers that are final, and say no more than they prove

## Problem

Every signature check was right, and the verifiers still gave wrong answers, because they judged one document, from one node, under one member set.
Scripts against clusters of four processes showed it at commit 0fbfac0:

- After the period went from 2 s to 500 ms, a pinned audit accepted the handover batch for an instant that a later batch answered.
- A receipt from a rehearsal verified beside the real certificate of its batch.
- Content that was first sealed 15 s into a stall was reported only with the batch's earlier time.
- After the period went to 10 s, `time` and `watch` timed out against a healthy node.

An open seal and an empty evidence list were also called valid.

## One batch for each instant

A header was final for the rest of its own slot. But voters place its child on the child's slot grid.

| Option | Result |
| --- | --- |
| Make voters wait out the old slot | Changes a voting rule, and leaves the histories that exist wrong. |
| Always require the child | Right, but every answer about the present waits a slot, and old bundles that end at their instant stop verifying. |
| Use the next set's grid, and require the child only while that set is unknown | Chosen. The API, the client and the audit call one function. |

The first version trusted any known handover of the set. Leaked keys can sign the real update at a later batch, which brought the old grid back even under a checkpoint.
So the handover must be at the header's own batch. `ConfirmCurrent` had the same fault: it added the newest period to an older slot, and so gave up batches that could still be sealed.

## Two histories

Comparing documents finds a conflict only if someone holds both. A single document needs a link to a checkpoint.

| Option | Cost |
| --- | --- |
| A new document type and route for history proofs | Smallest files, but a new format, and no released node serves it. |
| An audit bundle as the link | About 26 kB at 300 members, plus handovers and evidence. Released nodes and stopped data directories produce it. Chosen. |

The TypeScript verifier therefore reads bundles now. That part was written with the Go code in view, so it is less independent than the rest.
The Go command reads a bundle twice and keeps only the neighbors of the documents' headers, so its memory does not grow with the bundle.

Without a checkpoint, both sides of a conflict are refused: accepting the first would let the order of arguments choose the history.
Evidence is in no history. Under a checkpoint it counts only if a linked header convicts the accused.

## Timeouts after a longer period

A client learned of handovers from an answer, and the answer never came in time.

| Option | Cost |
| --- | --- |
| Fetch handovers at the start | A round trip for every command, and an idle client still fails once after a change. |
| Fetch them after a timeout, and retry | A frozen node costs 10 s instead of 5 s. |
| Fetch them during the last 2 s of a timeout, and compute it again | Nothing while answers are timely, and a frozen node still costs 5 s. Chosen. |

## Proofs of convictions

A conviction is identified by its member and the reinstatement that ends it, and takes the proof of the latest set up to its own.
The first version took the earliest set, where a proof made later with an expired key would displace the real one.
An export does not fail if a proof is missing, because one lost proof would then block every audit for good. The report names the gap instead.

## One verdict from every build

Intersecting `unicode.IsPrint` with the characters assigned in Unicode 15.0 would be shorter than a table, but a character's category can change, so the table is frozen.
Go added a handover to the store before comparing the document's readable fields. It now verifies a document against a copy of the store, and adopts all of it or nothing.
