# Switching to a new protocol

Abstentions and log nonces cannot be added node by node: an old program could commit in a round in which the member has abstained,
and it records no nonce. Code for mixed releases had also caused two of the open bugs.

| Option | Result |
| --- | --- |
| Negotiate a version on each link | The safety argument would have to hold for every mixture. Rejected. |
| Both protocols in one program, changed by a handover | Two engines to maintain, for a gap of a few seconds. Rejected. |
| The node executes its successor | The released node cannot do that, and its unit forbids writes to the program's directory. |
| **A systemd timer renames the staged program and restarts the service** | Nothing in the node. Chosen. |

The staged program has its own name, because `Restart=always` would otherwise start it early after a crash. It would then migrate
the vote log and be absent until the others switch. The rename is synced before the restart for the opposite reason.

`.ci/steps/operations` runs the manual's commands and the units' command lines under a stand-in for `systemctl`, and `systemd-analyze verify`
checks the units. No test runs them under systemd itself.
