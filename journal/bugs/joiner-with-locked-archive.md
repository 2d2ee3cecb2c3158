# A joiner with a locked archive signed its readiness

Found by a model testing member changes.

**Symptom.** An observer still ran on the joiner's `data_dir`. The node signed its readiness, exited when its set was named, and a bare quorum stalled at the handover.

**Cause.** The archive was opened only after the admission.

**Fix.** A waiting joiner holds the archive's lock. It does not open the archive, which would bind the directory to a genesis that no member has confirmed yet.

**Test.** `node.TestJoinerWithLockedArchiveDoesNotStart`.
