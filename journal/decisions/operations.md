# What an operator can see

The alerts had to cover the quorum margin, the clock, the disk and a second process. For each of the four, the obvious
signal turned out to be blind in the case that matters.

## Clock offset

The status first reported the member's anchor minus the certified time. While writing the alert rule, the anchor's
definition looked wrong for that: a member takes it when its *own* clock enters the slot, so it reads the slot's start
however wrong the clock is. An experiment confirmed it: seven nodes in one process, a 500 ms period, one clock shifted,
four readings of `clock_offset_ms` two seconds apart, at idle priority on a busy machine.

| True offset (ms) | Anchor minus certified time (adf0ba4) | Round trips to peers |
| --- | --- | --- |
| 0 | 0, 0, 0, 0 | 3, 3, 2, 2 |
| +50 | -2, -4, 0, -4 | 44, 44, 44, 44 |
| +150 | 0, -1, -1, 0 | 148, 148, 149, 149 |
| -50 | -1, -1, -1, 0 | 0 (no sample yet), -53, -53, -54 |
| -150 | -100, -92, -126, -102 | -149, -149, -153, -153 |

A fast clock would have shown 0 until the member stopped voting. The value also froze during a stall, which is when
`clock_disagreement` makes an operator ask whose clock is wrong.

| Option | Verdict |
| --- | --- |
| Clock at the certificate's arrival minus its time | Not built. It includes three round trips, which across regions are as large as the offsets of interest, and needs certificates. |
| A clock reading in the periodic status message | Not built. No extra message, but biased by the one-way delay. |
| A request and a reply, as in NTP, and the median over peers | Chosen. |

It costs one request and one reply per node every eight periods, sent on a wake-up that the voting loop already has.
Samples are kept against the monotonic clock, so a step of the local clock shows at once although samples are minutes
old. Only a peer that was asked can add a sample; otherwise 99 liars would fill the median. The sample is about 60 of
299 peers, so liars can be its majority by chance. No voting rule reads the value.

## Quorum margin

Signer count minus quorum is 0 in a healthy network, because the coordinator asks exactly a quorum. The metric counts
linked members instead. That overstates the margin by members that are linked but do not vote; only the coordinator
sees everyone's anchors, so no better number is available to every node without new traffic.

## Sync time

A reserve member writes no vote for up to an epoch, so a histogram of vote syncs is empty on a third of the nodes. The
archive's checkpoint, every 16 batches, is timed too. A sync that never returns reaches no histogram, so a gauge
shows the age of the pending one. A probe write was rejected: it would add a sync to an idle node.

## Second process

Only the process that loses the precedence rule halts. If that one belongs to a thief, the firm's own node shows
nothing. The surviving node does answer the other's probes, which peers relay, so it counts the distinct peers that relayed
one. A single report is unauthenticated, and a liar could page an operator with it; the alert needs more than `f`.

## Log

Logging each change of state printed a `stalled` warning on a healthy start (it lasted 11 ms in the run that showed it), and
would print two lines for each late slot. A state now has to last before it is a warning, and warnings are 30 s apart.

## Backups

A backup holds neither the vote log nor the archive. A restored log is worse than none: it looks complete, while a missing one
makes the node wait for a quorum. `.ci/steps/operations` reads its commands from `docs/guides/operating.md`, so that the
page cannot drift from what is tested. Its hosts have no systemd; a script runs the unit's command as the unit's user,
so the unit's sandbox is checked only statically. Once, under `strace`, a node started, voted, was scraped and stopped with
74 distinct system calls, all of which the unit's filter allows.
