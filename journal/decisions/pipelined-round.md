# The pipelined round

Times are in ms, as p50 / p99. *Stalls* stop each member for 20 to 200 ms, on average every 2 s.

## Problem

A batch needs three phases in series: anchors, prepare votes and commit votes. With a third of the members silent, each phase waits for the
second slowest honest member, which costs a trip and a stall: about 250 at six sites. Three exceed the period of 500, so a backlog grows
and rounds time out. On 60 machines, 300 members of commit 981e2424 served 11% of the slots in time, while the machines were mostly idle.

## Decision

A batch is proposed on its *prepared* parent, and anchored with the prepare vote for that parent. A period must then fit one prepare phase.
The key `pipelined_round` selects this until all members can change at once. It needs no new format or message.
[How it works](../../docs/concepts/how-it-works.md#the-pipelined-round) has the rules, and `consensus/safety/tip.go` the code.

## Invariants

1. **An honest vote that rests on a prepare certificate is logged with the commit certificate of that header's parent.** So no round that an honest member has left
   depends on a certificate that only liars hold, and every batch gets a certificate of its own.
2. **The tip is the head or its prepared child, and either choice is safe.** The engine prefers the child unless it has given up that round. A remote signer follows its node's choice in each request.
3. **Logged statements are signed only in the current round.** Only anchors are early, and they conflict with nothing. So horizons and reservations need no further round.

A deferred certificate is stored like any other, and only does not end its round. A first version kept one aside, so that a later one could displace the one that needed the member's commit vote.

## Evidence for them

The model in `consensus/safety/votingmodel` visits every execution of four members. It found no fork, batch without a certificate, deadlock, or vote above a horizon or reservation.

| Rules | States in 3 rounds | In 4 rounds |
| --- | --- | --- |
| unpipelined | 80 thousand | 1.8 million |
| pipelined | 120 thousand | 2.7 million |
| with abstentions and one rolled-back log | 1.1 million | 27.7 million |
| with those and a handover | 1.0 million | 24.1 million |

| Change of a rule | The model finds | The simulator's mutation |
| --- | --- | --- |
| no deferral | a deadlock, and a batch without a certificate | `deferral` |
| deferral only in the current round | a deadlock | `deferral_of_later_round` |
| no head in the commit vote's record | a deadlock | `head_in_commit_record` |
| a child of any prepared header; abstention by a bare quorum | a fork | |
| a child of an uncommitted handover | a deadlock: its voters can no longer sign in the old set | |
| a prepare vote one round early | a vote above the horizon; none if horizon and reservation grow by one round | |

The model takes horizons and reservations as invariants of each state. It does not replay a lost log, which `restart` has its own models for.

With `-pipelined`, 3,000 seeds of `TestSeeds`, 600 of `TestCombinedSeeds` and 1,500 each of the move and handover suites passed, at about commit 8e852a8a.
Another 1,000, 200 and 500 seeds, without the move suite, passed at about 3b4261e4.
Six lying behaviours know the rules. The suites now draw the switch for half of their seeds. On real processes, a cluster test restarts members with an uncommitted parent and hands over,
and the scenario `pipelined-faults` runs the new lies.

## What each part gains

Real processes on 60 machines, 300 members at six sites, 99 silent, stalls and peak load. Each row is one run of 100 slots, and the floor was 200 / 335.
[The runs](../measurements/first-runs-on-machines.md) have the phases.

| Build | Served, % | Wait | Time request | Final seal |
| --- | --- | --- | --- | --- |
| 981e2424 | 11.1 | 818 / 3,964 | 1,212 / 2,556 | 1,780 / 5,313 |
| pipelined, format version 2 | 78.9 | 428 / 3,606 | 1,114 / 2,064 | 1,418 / 4,949 |
| with version 3 and `seal_lag` 3 | 96.0 | 343 / 572 | 1,016 / 1,409 | 1,324 / 1,562 |
| with the [common lead](common-lead.md) | 99.85 | 248 / 431 | 983 / 1,376 | 1,247 / 1,428 |

The second row also has the [steadier timeouts](steady-timeouts.md). The gain of the early anchors without the other rules was not measured.
All rows precede the window for late first attempts, which is under "Failures".

The simulator isolates the switch. Its case `sites_silent` has the same members, and ran with stalls, version 2 and two seeds of 150 slots:

| Switch | Served, % | Wait | Longest gap | Failed rounds |
| --- | --- | --- | --- | --- |
| off | 11.6 | 726 / 3,431 | 3,893 | 18 |
| on, without that window and with the skip loop; an earlier build | 96.65 | 319 / 1,678 | 3,200 | not recorded |
| on | 98.99 | 318 / 500 | 913 | 0 |

**At 90 members the switch gains almost nothing,** because the second longest of 61 stalls is short. On one quiet host of 32 cores, with 29 silent, three alternating runs of 100 slots each:

| Switch | Served, % | Wait p50 | Wait p99 | Time request p99 | Final seal p99 |
| --- | --- | --- | --- | --- | --- |
| off | 99.97 | 192 to 196 | 400 | 1,245 to 1,278 | 1,339 to 1,386 |
| on | 99.97 to 99.98 | 185 to 191 | 390 to 397 | 1,278 | 1,318 to 1,350 |

**The cost.** A header that is prepared but not committed now takes a complaint and a skip phase before its repeat, where the repeat used to follow the commit wait at once.
A commit vote's log record is as large as a prepare vote's.

## Failures and wrong guesses

- **A stalled honest coordinator cost 4 s,** in the second row above. It proposed 36 after the slot's start, with anchors from 400 before, and these allowed only the slot's start as the time.
  Two stalled members read that after the time bound and refused it, which left 199 prepare votes. We had guessed a false deposition.
  A first attempt may now use the lead for any time in its slot.
- **That window first helped liars.** They dated timely proposals to the slot's end, and the simulated lying coordinators went from 96.0 to 93.5% served. A voter now accepts
  such a time only if the proposal is late by its own clock: 96.2% against 96.5% without the window, over 3,200 slots.
- **A member reported that it was current while it lacked a batch that it had delivered** before a power loss. Recovery asked for the round that blocks a new header, and an uncommitted tip blocks none.
- **The commit wait restarted in every skipped round,** so a member with late timers missed each repeat of a bare quorum. It now spans one further round, and a complaint certificate ends it.
- The coordinator of the tip's round was computed from the next batch, which would have sent commit votes to the wrong member.
- Two headers for an epoch's last batch give one seed but may exclude different members, so the cached coordinator order also depends on that bitmap.
- A limit on the opening that counted from the head's certificate would open the child of a late header too early. It applies only once the tip is committed.
- An early anchor may cite a ticket that another variant of the parent convicts. The coordinator ignores it without blame, and its sender anchors again.
- **One reboot delayed the next commit by 1,645,** against 500 with the switch off, while a third of 30 members were silent. The reboot lost a commit vote, and there were two causes.
  The child was prepared and then skipped, and its header started a new commit wait, for a certificate that could not come: 490.
  And each round that was skipped to repeat its parent counted as failed, so reboots started the backoff, which raises the commit wait from 158 to 438.
  With the first fix alone, the delay was 1,153. In 24 seeds of 8 reboots, the longest delay exceeded 1,010 in 6 seeds with that fix, in 1 with both, and in 1 with the switch off.
- [A lone skip vote started a loop](../bugs/standby-repeats-every-round.md) of needless repeats.

## Open

- **The key must be equal on all members, and must stay on.** A member without it does not keep invariant 1, and the network can stall for good: `known_pipelined_switch_test.go` in the simulator.
  When the key is deleted, the deferral and the commit vote's record must become unconditional.
- **A slow network can be reported as `no_quorum`,** so `TestStallNamesItsTrueReason/delay` fails with `-pipelined`. A member reports `network_delay` only after it has refused a header's time,
  and the pipelined round refuses none in that run. Three of seven members skip a round that is then prepared, so they attempt its repeat while four attempt its child.
  The three skip the next round 400 before the others, and their fourth skip vote without a certificate means `no_quorum`.
- **Overload costs more,** so cases of three overload tests fail with `-pipelined`. The table has the range over five seeds of 40 members, as a share of the possible batches, with a limit of 0.7.

  | Packet cap, % of the need | Off | On | On, without the rules of `pacemaker/lateness.go` |
  | --- | --- | --- | --- |
  | 90 | 0.67 to 0.82 | 0.60 to 0.67 | 0.56 to 0.77 |
  | 50 | 0.72 to 0.95 | 0.66 to 0.92 | 0.72 to 0.85 |
  | 30 | 0.77 to 1.04 | 0.55 to 0.66 | 0.66 to 0.82 |
  | 70, a third silent | 0.40 to 0.77 | 0.05 to 0.56 | 0.05 to 0.77 |

  - Those rules depose honest coordinators, because a packet cap slows the prepare phase much more than the commit phase that should excuse it. At a cap of 90, 12 to 14 rounds fail, 5 to 7 without the rules, and 2 to 3 with the switch off.
    The rules were left, because they shorten the terms of lying coordinators.
  - In the run with 0.05, the same 7 of 27 honest members refuse three headers, which are dated 1.1 to 2.3 s after their anchors. Each such round lasts 4 to 6 s, because it needs the skip votes of the other 20.
    Why only those seven refuse was not traced. Neither the window for late first attempts nor the longer anchor lifetime causes it.
  - At 90% of the needed processor time, members send 1.31 to 1.35 times the frames of a healthy slot, against 1.13 with the switch off and a limit of 1.3. Most of the excess is prepare votes, commit votes, commit certificates and tickets.
    It remains without any failed round, and its cause was not traced.

  `known_pipelined_test.go` in the simulator reproduces both issues. They must be settled before the default changes.
- The skip loop is fixed only with the key on.
- [Lying coordinators](lying-coordinators.md) still cost more than the target allows.
