# Time answers stayed slow for minutes after a fault

**Found** by a model testing link faults on real processes.

**Symptom.** After 15 s without the link to the coordinator, a node's time answers were 300 ms slower, by calculation for 1,536 batches.

**Cause.** Each root that missed a proposal moved the cut earlier, also a lost one. The slow decay is meant for a slow clock, which misses again after each step.

**Fix.** After 16 timely roots in a row, a step decays in 6 batches. That run doubles, up to 256, whenever a root misses during such a decay. It covers any passing fault, where a test for the link would miss delay and the seconds before a loss is detected.

**First attempt.** A quick decay from the first timely root on changed the timing of every lossy simulation, and seed 47 of `AbruptlyTripledRoundTripsCostNoSlot` then had late slots.
Of 120 seeds, 2 did with it and 1, seed 88, without any change. So a tripled round trip can cost slots, which this fix neither causes nor ends.

**Cost.** A member with a slow clock misses about four more proposals before its lead settles.

**Test.** `sim.StampLeadEndsSoonAfterAFault`.
