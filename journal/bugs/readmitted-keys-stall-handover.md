# A firm that left and joined with its existing keys stalled the handover

Found by a model testing member changes.

**Symptom.** One change removed a firm and admitted its existing `member.json`. The set took office although no node ran as the joiner, and with one other member down no batch followed.

**Cause.** Readiness is looked up by identity key, so the leaver's counted as the joiner's. A node's id is fixed at its start.

**Fix.** `propose`, `approve`, the pool and the readiness check refuse such a joiner. `BuildNextSet` does not, so stored changes and handovers of that form stay valid.

**Test.** `membership.TestLeaverCannotJoinWithItsCurrentKeys`.
