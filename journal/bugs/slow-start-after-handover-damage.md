# Damage to the handover log made a start take minutes

Found by a model testing storage faults. With one changed byte in the first handover, the start took time quadratic in the retained rounds.

**Cause.** The checkpoint and the vote log named an unknown member set, so the head stayed at the genesis. The start then
applied every retained round certificate of the first set.

**Fix.** Round certificates are applied only once the head has [reached every stored batch](restored-node-denies-batch.md),
and only those after it.

**Test.** `sim.StartWithoutHandoversAppliesNoRoundsOfRetiredSet`.

**Cost.** In that case the voting loop reads the archive, before the member votes.
