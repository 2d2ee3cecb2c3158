# Design decisions

Each entry has a problem, the options that were tried with their numbers, and the reason for the choice. Entries describe the code of their time;
[the manual](../README.md#documentation) describes the present. The files in `bugs/` each record one fault and its fix.

## The round

- [The voting state machine](decisions/voting-state-machine.md)
- [A coordinator apart from the leader](decisions/separate-coordinator.md)
- [Aggregate certificates](decisions/aggregate-certificates.md)
- [Which VRF](decisions/vrf-choice.md)
- [Why voters check the median against their own clocks](decisions/time-check.md)
- [The pacemaker and the time allowance](decisions/pacemaker.md)
- [The cost of a failed round](decisions/retries.md)
- [Delivering a round across regions](decisions/wide-area-round.md)
- [Review of the rebuilt round](decisions/round-review.md)
- [Other transports, other collectors, and CometBFT](decisions/alternatives.md)
- [One round on every host, and one version on every link](decisions/one-round-on-every-host.md)
- [One measured timeout](decisions/measured-timeout.md)
- [A slow member that the quorum abruptly needs](decisions/slow-quorum-member.md)
- [The commit wait, and the retry after it](decisions/commit-wait.md)
- [The early round](decisions/early-round.md)
- [The seal hold at capacity](decisions/seal-hold.md)
- [Recording a seal in the next header](decisions/early-seals.md)
- [Format version 2](decisions/format-version-2.md)
- [Format version 3](decisions/format-version-3.md)
- [Group collectors](decisions/group-collectors.md)
- [Frames of single nodes above 384 members](decisions/large-sets.md)
- [Overload that costs only its share](decisions/overload.md)
- [Silent collectors and coordinators](decisions/silent-collectors.md)
- [Timeouts that cover the tail](decisions/steady-timeouts.md)
- [One common, adaptive lead](decisions/common-lead.md)
- [One owner for delivery](decisions/one-router.md)

## Restarts and signers

- [The vote log](decisions/vote-log.md)
- [Restart and liveness](decisions/restart-and-liveness.md)
- [Remote signer and hot standby](decisions/remote-signer.md)
- [Abstentions](decisions/abstentions.md)
- [Peers record a nonce of each vote log](decisions/log-nonces.md)
- [Switching to a new protocol](decisions/protocol-switch.md)
- [A remote signer holds the commit vote](decisions/signer-hold.md)

## Evidence

- [Finding conflicts that no single node sees](decisions/evidence-reconciliation.md)
- [Who owns the delivery of evidence](decisions/evidence-delivery.md)
- [The store of the evidence table](decisions/evidence-store.md)
- [One table with a quota for each sender](decisions/evidence-table.md)

## Members and links

- [Agreeing on the next member set](decisions/handover.md)
- [Readiness and due requests](decisions/readiness-and-due-requests.md)
- [Peer links](decisions/peer-links.md)
- [Datagrams between peers](decisions/peer-datagrams.md)
- [Admission](decisions/admission.md)
- [Budgets by role, and what a node owes a proved member](decisions/budgets-by-role.md)

## Storage and audits

- [Archive layout](decisions/archive-layout.md)
- [Repairing history](decisions/history-repair.md)
- [The audit bundle](decisions/audit-bundle.md)
- [Verifying many certificates](decisions/audit-batch-verification.md)
- [The second verifier](decisions/second-verifier.md)
- [An old network as quick as a new one](decisions/old-networks.md)
- [Validation at start-up](decisions/start-up-validation.md)
- [One implementation for the record logs](decisions/record-log.md)
- [State files that change under a running process](decisions/state-files.md)

## Clients and operators

- [Event stream without queues](decisions/event-stream.md)
- [Stamp trees and carrying](decisions/stamp-trees.md)
- [Answers that are final, and say no more than they prove](decisions/final-answers.md)
- [When a node may call its view current](decisions/stale-nodes.md)
- [Fair shares for unauthenticated callers](decisions/fair-shares.md)
- [One memory budget for HTTP clients](decisions/api-memory.md)
- [Voting under a flood of requests](decisions/request-overload.md)
- [A keyless observer](decisions/observer.md)
- [What the status page reads, and who measures it](decisions/status-page.md)
- [Knowing who can vote](decisions/node-health.md)
- [What an operator can see](decisions/operations.md)
- [Commands that ignored a value, or mixed data with messages](decisions/command-values.md)
- [One package for each service of the node](decisions/node-packages.md)
- [Layers of packages](decisions/package-layers.md)
- [A quorum margin from verified votes](decisions/quorum-margin.md)
- [Recovery without a quorum margin](decisions/recovery-without-margin.md)
- [Voting before evidence](decisions/evidence-after-voting.md)
- [One rule for stale answers](decisions/stale-answers.md)
- [Availability certificates](decisions/availability-certificates.md)
- [The gateway process](decisions/gateway-process.md)
- [Exactly once with two gateways, a leaver, and lost data](decisions/gateway-exactly-once.md)
- [The time to collect runs](decisions/gateway-collection.md)
- [The rules of lanes](decisions/lanes.md)
- [Lanes on sockets and disks](decisions/lanes-on-sockets.md)
- [Gateways under overload](decisions/gateway-overload.md)
- [A POST answers at finality](decisions/answer-at-finality.md)
- [An independent check of entries](decisions/independent-check-of-entries.md)
- [Traces of late batches](decisions/late-batch-traces.md)
- [The service report](decisions/service-report.md)

## Measurements

- [The baseline](measurements/baseline.md)
- [Baselines of the worst day](measurements/worst-day-baselines.md)
- [The pipelined round and lanes on separate machines](measurements/first-runs-on-machines.md)
- [Round latency with 300 processes on one host](measurements/round-latency.md)
- [The cost of a pairing check](measurements/pairing-check.md)
- [Wake-ups, system calls and bytes of a node](measurements/wake-ups.md)
- [1,000 members, short periods, and what breaks at 10,000](measurements/scale.md)
- [1,000 members on one host](measurements/thousand-on-one-host.md)
- [1,000 members with 333 liars](measurements/scale-under-attack.md)
- [Why fault scenarios failed at 300 members](measurements/one-host-faults.md)
- [Keeping the pace under faults at 300 processes](measurements/service-under-faults.md)
- [The failed runs at scale, repeated](measurements/failed-runs-repeated.md)
- [The cost of an observer's events and receipts](measurements/observer-load.md)
- [Commands and routes on small and large input](measurements/command-timings.md)
- [What one round for all hosts, the evidence table and the switch cost](measurements/costs-after-24168be.md)
- [Runs of 300 and 1,000 members, up to commit 24168be](measurements/figures-until-24168be.md)
- [Figures of the commits after 24168be](measurements/figures-after-24168be.md)
- [Commit 7ba868cf beside adf0ba4 and 24168be](measurements/final-figures.md)
- [Checking "never early", and comparing with an old release](measurements/companion-figures.md)
- [The simulator's CPU model and packet caps](measurements/simulator-calibration.md)
- [The simulated table, and its misses](measurements/simulated-table.md)
- [The early round on separate machines](measurements/early-round-on-machines.md)
- [Long runs on separate machines, and where their tail arises](measurements/long-runs-on-machines.md)
- [Where a slot's time goes](measurements/where-the-time-goes.md)
- [What the fixes after a5c6ce3f cost](measurements/cost-of-correctness-fixes.md)
- [The default round after 981e2424](measurements/default-round-after-981e2424.md)

## Code and tests

- [RFC 3161, directories of bundles, and kept approvals](decisions/operator-tools.md)
- [The simulator and its mutation check](decisions/simulator.md)
- [A simulator that sees loss, CPU time and timed attacks](decisions/simulated-network-and-attacks.md)
- [The fault lab](decisions/fault-lab.md)
- [Measuring entries from their due instant](decisions/entry-figures.md)
- [The floor, the phases, and the faults of real machines](decisions/floor-and-phases.md)
- [Real packets in the lab, and checks that need a case](decisions/packet-network.md)
- [Two sequences of CI steps](decisions/continuous-integration.md)
- [A short tier of tests, and three groups of CI steps](decisions/test-tiers.md)
- [What the code assumes of its libraries and of Linux](decisions/library-assumptions.md)
- [An independent check of the promises](decisions/independent-check.md)
- [An independent check of version 2 and the gateway](decisions/independent-check-version-2.md)
- [An independent check of the tools, the changed tests and the last changes](decisions/independent-check-final.md)
- [An independent check of format version 3](decisions/independent-check-of-version-3.md)
- [Every scenario, the earlier bugs, and an upgrade](decisions/every-scenario.md)
- [Reviews by models that had not written the code](decisions/independent-review.md)
- [Review of the tests that changed since 24168be](decisions/review-changed-tests.md)
- [Review of the checks that changed after a5c6ce3f](decisions/review-after-a5c6ce3f.md)
- [Review of the checks that changed after 981e2424](decisions/review-after-981e2424.md)
- [Review of the early round and its tests](decisions/review-early-round.md)
- [Attack tests under the default lead](decisions/tests-with-lead.md)
- [Promises weakened after commit 0fbfac0](decisions/weakened-promises.md)
- [Restoring a network whose recent batches are lost](decisions/lost-open-batches.md)
- [The pipelined round](decisions/pipelined-round.md)
- [An independent check of the pipelined round](decisions/independent-check-of-pipelined-round.md)
- [Cheaper lying coordinators](decisions/lying-coordinators.md)
- [One pause detector, and library rate limiters](decisions/pause-and-rate-limits.md)
