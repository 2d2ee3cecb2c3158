# A stale node with a disputed history said that nobody is accused

Found by a model testing [the comparison of handovers](first-handover-wins.md).

**Symptom.** A node that was cut off and reported `history_disputed` answered `GET /v1/evidence` with an empty list instead of 503.

**Cause.** A dispute sets the same flag as a fork, after which the list is served although the node is stale.

**Fix.** That exception needs the state `halted` too.

**Test.** `api.OnlyProvedForkLetsStaleNodeServeEmptyEvidenceList`.
