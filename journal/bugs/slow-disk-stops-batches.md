# Batches stop when the quorum abruptly needs a slow disk (open)

Found by a model that stopped the last spare member beside one with slow writes.

- **How it shows:** a batch needs two of that member's writes, but the first takes up to 4 s at 350 ms a write. In the simulator it takes 9 s at 700 ms, and 20 s at 1.4 s.
- **Cause:** the others measure the slow member only through failed rounds, because liars can delay every other sample.
- **Attempts:** [five rules](../decisions/slow-quorum-member.md) cut the stall to about a third, and three more were rejected.
- **Test:** `sim.KnownIssueAbruptlyNeededSlowDiskStopsBatches`.
