# A stalled observer answered that nobody is accused

Found by a model testing observers.

**Symptom.** With a source that was 10 s late, `/v1/evidence` gave 200 and an empty list.

**Cause.** The route tested only whether batches still arrived, not whether the node was current.

**Fix.** An empty list needs a current node.

**Test.** `observer.ObserverWithLateBatchesRefusesEmptyEvidenceList`.

**Cost.** A member that is catching up answers 503 too.
