# One owner for delivery

## Problem

72 of the engine's 91 sends were outside `consensus/delivery`, and eight packages tested the mode of the network: local, with groups, or above 384 members. Each new rule of delivery touched several of them.
The sender's pace and the receiver's datagram budget were also separate literals in two packages, although a sender that exceeds the budget is expelled.

## Decision

Roles pass a message and its stop condition to `delivery.Router`. The tests of the mode, and the functions that choose a transport, are private to that package. Both budgets follow from `admission/retransmissions.go`.

- Messages that always take TLS still go directly to their addressee. A method for each would choose nothing.
- The pacemaker and the coordinator still ask whether the network is local. That decides whose delay a sample measures, and no route.
- The mode above 384 members stays, since 1,000 are supported.

`sim.PrintDigests` gave the same digests before and after, in 164 runs and, after a rebase, in 104: random and grouped scenarios, and attacks on 58 and 385 members, each with and without the pipelined round.

## Open

- Collectors' timing of sums, bundles and repeat requests is still in `coordinator/group_schedule.go`.
- Above 384 members, an anchor that is sent a round ahead bypasses the bundles, with two copies for the coordinator.
