# A handover soon after a reboot unconfirms a voting node

Fixed by [log nonces](../decisions/log-nonces.md). Found by a model testing handovers. With a time bound of 15 s, one of four members rebooted and voted for 14 s, and another stopped.
At the next handover the first reported `vote_log_unconfirmed`, and batches stopped. The stopped member's return ends the stall, and so does `recover`.

**Cause.** A floor [confirms a log for the next set](restart-across-handover-stalls.md) only if the handover is dated over twice the time bound later: 0.5 s by default.

**Unsafe fixes** (reasoned, not built). Each lets a rolled-back member take its horizon from a [retired set](retired-keys-horizon.md), and then contradict its lost votes in the next.

- A smaller margin. The certified time and the local clock can each be off by the bound, so such a handover can precede the recovery.
- Exempting a process that voted for the handover. Holders of retired keys can replay the genuine handover's round to a restored member, which votes for it again while its time is within the bound, and later as a repeated header.
- Counting the batches or votes since the recovery. The same replay supplies them.

Dating the floor at the start of the recovery would shorten the interval only by the recovery's few rounds.

**Test.** `sim.KnownIssueHandoverSoonAfterRebootUnconfirmsLog`.
