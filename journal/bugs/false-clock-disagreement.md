# `clock_disagreement` was reported with one shared clock

Found by a model testing the documented limits.

**Symptom.** A bare quorum whose processes were descheduled for 0.3 to 0.6 s reported that clocks disagreed.

**Cause.** The coordinator estimated each clock from the anchor's arrival, so queueing counted as an offset.

**Fix.** A delay can make a clock seem slow, but never fast. The notice now also needs an anchor that is ahead of the coordinator's clock by half the time bound.

**Test.** `sim.DelayedAnchorsAreNoClockDisagreement`.

**Cost.** A coordinator that has the fastest clock sends no notice; one of its successors does.
