# A restarted leader cannot seal its open batches

Open. Found by a model checking the promises. The batches end void.

**Cause.** A member signs no new seal at or below its horizon.

**Why it stays (reasoned, not built).** The node could seal if its marker is valid and its log holds its own vote for the batch, but no seal.
Let a memory snapshot be taken after that vote. The machine seals, and only its client gets the seal. The snapshot is resumed, and the process restarted.
Disk, marker and all messages then equal those of a plain restart, so any rule that seals after a plain restart signs a second seal here.
That would convict an honest member while a quorum is voting, where a snapshot is safe today. A void batch loses no entry.

Batches whose rounds began after the start, at most two, could be sealed safely. That has not been built, and a remote signer would need signed rounds for it.
With the defaults it would gain little: a seal is due within about 900 ms, and a node signs nothing in its first 500 ms.

**Test.** `consensus.KnownIssueRestartedLeaderCannotSeal`.
