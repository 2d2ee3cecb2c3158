# `import` skipped a short member set below unlinked batches

Found by a model testing the operator's commands.

**Symptom.** None of the batches of a short set 0 was imported below 4,150 unlinked ones of set 1.

**Cause.** The search of a gap ends after 64 unlinked probes, which can all miss a short set.

**Fix.** An unlinked probe stores the preceding handover inside the gap, which splits it. Storing all handovers at once would create a gap for each set that no source has.

**Test.** `observer.ImportFindsShortMemberSetBelowUnlinkedBatches`.

**Cost.** One more search for each such gap.
