# A named set that no node holds stops the batches

Found by a model that ran the simulator's seeds with member changes at 4 members: 1 of 1,000.

**Symptom.** All four members' disks were restored from old copies within 14 s. Every node then reported `catching_up` at the handover, and awaited the next member set.

**Cause.** A header names only the hash of a set. That every copy of the content was lost is inferred from the nodes' status, and the run was not repeated on a5c6ce3f.

**Fix.** None was attempted. The manual's remedy, to submit the requests again, was not tried on this run, because the simulator's operators do not apply it.

**Test.** `sim.TestKnownIssueLostNamedSetStopsBatches`.
