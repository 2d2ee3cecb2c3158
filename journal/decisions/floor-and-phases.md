# The floor, the phases, and the faults of real machines

**Problem.** On shared machines, the same build and scenario served [between 94% and 100%](../measurements/worst-day-baselines.md) of the slots, depending on the other tenants.
A fixed limit on the wait measured the machines. The lab also could not say which phase was late, and its faults were milder than real ones:
a pause removes its victim from the figures, and a kill closes its connections and keeps its restart marker.

## The floor

| Option | Result |
| --- | --- |
| A probe for each member | Rejected by calculation: 300² pairs with three copies are 270,000 packets a slot through the router, about twenty times the members' own. |
| A probe for each machine that is itself stopped with the members | A machine has five members with independent stalls, and one probe cannot suffer all of them. It also counts members that are down. |
| Few probes, and the checker composes each pair's floor from their samples and the recorded stalls | Chosen. One host needs 12 probes and 432 packets a slot. |

The probes are processes of the lab's own binary, so they work beside any release, and the load generator's goroutines do not delay them.

**What the floor omits.** A slow disk, a CPU limit and a wrong clock are also properties of a member's machine. Adding them would raise the floor and make every ratio easier to meet,
so they stay out. So does a datagram whose three copies were all lost: the first version counted it as 500 ms, which raises the floor too. All remaining errors favor a low floor, except one:
the probes share the cores with the members, so a build that wastes CPU time raises its own floor. Compare the floors of two variants before their ratios.

**Disturbance.** `pace-healthy` with 300 members of commit 981e2424 for 20 s, on one idle host with 32 vCPUs, alternating that commit's lab with the present one. Waits are p50 / p99 in ms.

| Run | Without probes and traces | With them | Floor |
| --- | --- | --- | --- |
| 1 | 62.7 / 93.1 | 87.1 / 387.6 | 33.5 / 77.3 |
| 2 | 62.2 / 92.3 | 59.1 / 86.9 | 25.3 / 37.4 |
| 3 | 60.9 / 90.6 | 63.0 / 96.8 | 25.4 / 37.8 |

Runs 2 and 3 show no cost. Run 1 was in the [loop of a standby coordinator](../bugs/standby-repeats-every-round.md), which had been seen before without probes. Three runs cannot show that the probes do not make it likelier.

## The phases

Decoding the members' frames in the lab's wrapper would have given exact steps, but not for an earlier release, and it would have to follow every change of the round.
The lab reads `/v1/traces` instead, and accepts whatever steps those have. A node holds 256 traces, so a run of up to 100 s is read only after its timeline.
The cause for being last is a rule over recorded facts, not a proof: on a saturated host, `busy_machine` absorbs most cases.

## Stalls

The lengths in `worst-day-silent` and `worst-day-liars` are uniform from 20 to 200 ms, as in the simulator: a member is stopped for 5.5% of the time. A Pareto distribution with the same bounds
has a mean of 51 ms instead of 110, and would have made the scenarios easier. So the heavy tail has a scenario of its own, with stalls of up to 5 s.

## A reboot without resets

| Option | Result |
| --- | --- |
| Drop the member's packets in the router during the kill | The kernel keeps the closed sockets, and sends their FINs once the link returns. There is also no router on separate machines. |
| A new network namespace for each boot | Works only behind the router. |
| Copy the process's sockets with `pidfd_getfd`, filter them, and close them in TCP repair mode | Chosen. It needs no help from the member's binary. |

The first two were not built. The third reproduced the known refusal `previous_link_open` in its first run.

## Open

- The series script and the probes have run on loopback hosts only, and `run-series remote` only with a local shell in place of `ssh`.
- A broken route is two-way, and does not change a route's delay. On separate machines it does not apply to gateways.
- A stall is a SIGSTOP, so the kernel still acknowledges packets. A hypervisor's stall also delays those.
- The time of a sync is a mean since the process started, and is not split by phase.
- Entries have no floor.
