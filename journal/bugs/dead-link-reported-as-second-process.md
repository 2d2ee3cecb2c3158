# A dead link is reported as a second process

Reproduced by a model testing power losses behind a firewall that drops resets.

**How it showed.** Rebooted members waited 12 s for their peers' replies, and reported `second_process`, although none existed.

**Cause.** A refusal did not say whether the owner of the other link responds.

**Fix.** It does now. While at most `f` peers have heard from that process, the reason is `previous_link_open` for 15 s.
The wait remains: a dead machine looks like a disconnected one, which signs for 8 s.

**Test.** `sim.KnownIssueDeadLinkDelaysRebootedMember`.

**Cost.** A second process beside a paused first one reports `second_process` 15 s later.
