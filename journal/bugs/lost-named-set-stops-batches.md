# A named set that no node holds stops the batches

Open. Found by a model that ran the simulator's seeds with member changes at 4 members: 1 of 1,000.

**Symptom.** All four members' disks were restored from old copies within 14 s. Every node then reported `catching_up` at the handover, and awaited the next member set.

**Cause,** traced in seed 200466. All four had stored the set by 2.7 s. Their disks were restored to earlier copies at 3.6, 7.9, 13.0 and 17.0 s, and no batch was certified meanwhile.
A header that names the set's hash was then certified at 21.6 s, when no disk or process held its content.

**No fix exists** once every copy is lost. The content would need a preimage of SHA-256. The members cannot name another set instead: they have the inputs of a run in which
a client holds a commit certificate of that header, and an unreachable node the set.
Fetching the set of a header that is only prepared (not built) might have saved this seed, but not four restores at once.
The manual's remedy, to submit the requests again, was not tried on this run, because the simulator's operators do not apply it.

**Test.** `sim.TestKnownIssueLostNamedSetStopsBatches` deletes the set from every disk before its handover. It ran that seed until a change to the relays altered its schedule.
