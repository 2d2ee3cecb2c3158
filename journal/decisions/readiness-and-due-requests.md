# Readiness and due requests

## The problems

On real processes of commit 0fbfac0, with one of four members down, admitting an unstarted fifth gave 0 batches in
10 s, and 0 in 20 s after an approved revert. `submit` exited 0 for a change that lost to another, for a rotation sent
to a removed node, and for a removal during a stall. By reading, a Byzantine coordinator could also name its own
rotation in each epoch that it coordinated, and so leave out everything else.

Now the first case gives 20 batches in 10 s and the change waits; with the fifth node started, it passes. The three
submissions exit 1.

## Readiness

The options were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is signed | the current set and the epoch's seed | The next set's hash: each rotation by a Byzantine member voids all signatures. The change's hash: a signature from days ago counts. A wall-clock lifetime: members disagree on its end. The epoch's number: anyone can collect a joiner's signatures in advance. |
| Who collects | everyone, from one broadcast by each member | The coordinator alone: by collecting nothing, it keeps all members from holding a candidate, and so from refusing its headers. |
| How a joiner signs | members query its advertised address, which also shows that it is reachable | The joiner pushes: a query has 47 bytes, and a link needs a named set. |

The broadcast is 90,000 messages of under 200 bytes at 300 members, once in an epoch with such a change pending, and
15 ms of verification at each node (computed). A member that holds readiness can pass it on, so showing it to only a
few gains nothing.

## Starvation

The first guess was a timer: refuse a set that omits what was sent to its coordinator 10 s ago. It fails after a
handover, where the coordinator is known only as the window starts and names its set at once, and Byzantine members can
cause a handover in every epoch. So the requests that a member holds when a window opens are *due*, and it acknowledges
no set that omits one. It answers with what is omitted, and an honest coordinator extends its offer. What is due is
fixed, so that ends. The engine needs no knowledge of it.

An honest coordinator must be able to satisfy everyone at once. These would have prevented it:

| Attack on the coordinator | Rule |
| --- | --- |
| different rotations of one member at different voters | any rotation of a member stands for its others |
| two members rotate to the same keys | the pool admits one, and a collision excuses the other |
| replayed, abandoned changes fill the pool of four | no limit: each needed a quorum of owners |
| 200 members send one change, verified step by step in turn: 2 s of a 10 ms budget (computed) | a turn is a whole job, and duplicates cost nothing |
| silent members make it wait 24 periods, while voters refuse it after 20 | the lead is 12 periods |

Each of these, removed alone, fails a test of the package: the joiner's readiness, the quorum's, the due check, the wait
for readiness, the extension of offers, readiness in the answer to an omission, the lead of 12, and the unlimited pool.

Not covered: a set with 512 rotations omits nothing, so over 1,536 members, a Byzantine third can fill the sets of the
epochs that it coordinates and delay other rotations. Changes still get in.

## Mixed releases

Seven processes, 200 ms periods, epochs of 16 batches, the worse of two runs each. Cells are slots from submission to handover. No
run had fewer batches than slots.

| Nodes of 0fbfac0 | Rotation | Parameters | Admission | Rotation after it |
| --- | --- | --- | --- | --- |
| 2 | 13 | 15 | 15 | 16 |
| 3 | 28 | 15 | pending | 42 |
| 4 | 28 | 15 | pending | 58 |
| 6 | 13 | 15 | 31, without readiness | 15 |

While an admission is pending, an old coordinator puts it in each offer, so rotations wait for an upgraded one.
