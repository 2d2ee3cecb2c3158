# Design decisions

Each entry has a problem, the options that were tried with their numbers, and the reason for the choice. Entries describe the code of their time;
[the manual](../README.md#documentation) describes the present. The files named `bug-*.md` each record one fault and its fix.

## The round

- [The voting state machine](voting-state-machine.md)
- [A coordinator apart from the leader](separate-coordinator.md)
- [Aggregate certificates](aggregate-certificates.md)
- [Which VRF](vrf-choice.md)
- [Why voters check the median against their own clocks](time-check.md)
- [The pacemaker and the time allowance](pacemaker.md)
- [The cost of a failed round](retries.md)
- [Delivering a round across regions](wide-area-round.md)
- [Review of the rebuilt round](round-review.md)
- [Other transports, other collectors, and CometBFT](alternatives.md)
- [One round on every host, and one version on every link](one-round-on-every-host.md)
- [One measured timeout](measured-timeout.md)
- [A slow member that the quorum abruptly needs](slow-quorum-member.md)
- [The commit wait, and the retry after it](commit-wait.md)
- [The early round](early-round.md)
- [The seal hold at capacity](seal-hold.md)
- [Recording a seal in the next header](early-seals.md)
- [Format version 2](format-version-2.md)
- [Group collectors](group-collectors.md)
- [Frames of single nodes above 384 members](large-sets.md)
- [Overload that costs only its share](overload.md)

## Restarts and signers

- [The vote log](vote-log.md)
- [Restart and liveness](restart-and-liveness.md)
- [Remote signer and hot standby](remote-signer.md)
- [Abstentions](abstentions.md)
- [Peers record a nonce of each vote log](log-nonces.md)
- [Switching to a new protocol](protocol-switch.md)
- [A remote signer holds the commit vote](signer-hold.md)

## Evidence

- [Finding conflicts that no single node sees](evidence-reconciliation.md)
- [Who owns the delivery of evidence](evidence-delivery.md)
- [The store of the evidence table](evidence-store.md)
- [One table with a quota for each sender](evidence-table.md)

## Members and links

- [Agreeing on the next member set](handover.md)
- [Readiness and due requests](readiness-and-due-requests.md)
- [Peer links](peer-links.md)
- [Datagrams between peers](peer-datagrams.md)
- [Admission](admission.md)
- [Budgets by role, and what a node owes a proved member](budgets-by-role.md)

## Storage and audits

- [Archive layout](archive-layout.md)
- [Repairing history](history-repair.md)
- [The audit bundle](audit-bundle.md)
- [Verifying many certificates](audit-batch-verification.md)
- [The second verifier](second-verifier.md)
- [An old network as quick as a new one](old-networks.md)
- [Validation at start-up](start-up-validation.md)
- [One implementation for the record logs](record-log.md)
- [State files that change under a running process](state-files.md)

## Clients and operators

- [Event stream without queues](event-stream.md)
- [Stamp trees and carrying](stamp-trees.md)
- [Answers that are final, and say no more than they prove](final-answers.md)
- [When a node may call its view current](stale-nodes.md)
- [Fair shares for unauthenticated callers](fair-shares.md)
- [One memory budget for HTTP clients](api-memory.md)
- [Voting under a flood of requests](request-overload.md)
- [A keyless observer](observer.md)
- [What the status page reads, and who measures it](status-page.md)
- [Knowing who can vote](node-health.md)
- [What an operator can see](operations.md)
- [Commands that ignored a value, or mixed data with messages](command-values.md)
- [One package for each service of the node](node-packages.md)
- [Layers of packages](package-layers.md)
- [A quorum margin from verified votes](quorum-margin.md)
- [Recovery without a quorum margin](recovery-without-margin.md)
- [Voting before evidence](evidence-after-voting.md)
- [One rule for stale answers](stale-answers.md)
- [Availability certificates](availability-certificates.md)
- [The gateway process](gateway-process.md)
- [Exactly once with two gateways, a leaver, and lost data](gateway-exactly-once.md)
- [The time to collect runs](gateway-collection.md)
- [Gateways under overload](gateway-overload.md)
- [Traces of late batches](late-batch-traces.md)
- [The service report](service-report.md)

## Measurements

- [The baseline](baseline.md)
- [Round latency with 300 processes on one host](round-latency.md)
- [The cost of a pairing check](pairing-check.md)
- [Wake-ups, system calls and bytes of a node](wake-ups.md)
- [1,000 members, short periods, and what breaks at 10,000](scale.md)
- [1,000 members on one host](thousand-on-one-host.md)
- [1,000 members with 333 liars](scale-under-attack.md)
- [Why fault scenarios failed at 300 members](one-host-faults.md)
- [Keeping the pace under faults at 300 processes](service-under-faults.md)
- [The failed runs at scale, repeated](failed-runs-repeated.md)
- [The cost of an observer's events and receipts](observer-load.md)
- [Commands and routes on small and large input](command-timings.md)
- [What one round for all hosts, the evidence table and the switch cost](costs-after-24168be.md)
- [Runs of 300 and 1,000 members, up to commit 24168be](figures-until-24168be.md)
- [Figures of the commits after 24168be](figures-after-24168be.md)
- [Commit 7ba868cf beside adf0ba4 and 24168be](final-figures.md)
- [Checking "never early", and comparing with an old release](companion-figures.md)
- [The simulator's CPU model and packet caps](simulator-calibration.md)
- [The simulated table, and its misses](simulated-table.md)
- [The early round on separate machines](early-round-on-machines.md)
- [Long runs on separate machines, and where their tail arises](long-runs-on-machines.md)
- [Where a slot's time goes](where-the-time-goes.md)
- [What the fixes after a5c6ce3f cost](cost-of-correctness-fixes.md)

## Code and tests

- [RFC 3161, directories of bundles, and kept approvals](operator-tools.md)
- [The simulator and its mutation check](simulator.md)
- [A simulator that sees loss, CPU time and timed attacks](simulated-network-and-attacks.md)
- [The fault lab](fault-lab.md)
- [Real packets in the lab, and checks that need a case](packet-network.md)
- [Two sequences of CI steps](continuous-integration.md)
- [What the code assumes of its libraries and of Linux](library-assumptions.md)
- [An independent check of the promises](independent-check.md)
- [An independent check of version 2 and the gateway](independent-check-version-2.md)
- [An independent check of the tools, the changed tests and the last changes](independent-check-final.md)
- [Every scenario, the earlier bugs, and an upgrade](every-scenario.md)
- [Reviews by models that had not written the code](independent-review.md)
- [Review of the tests that changed since 24168be](review-changed-tests.md)
- [Review of the checks that changed after a5c6ce3f](review-after-a5c6ce3f.md)
- [Review of the early round and its tests](review-early-round.md)
- [Attack tests under the default lead](tests-with-lead.md)
- [Promises weakened after commit 0fbfac0](weakened-promises.md)
- [Restoring a network whose recent batches are lost](lost-open-batches.md)
- [One pause detector, and library rate limiters](pause-and-rate-limits.md)
