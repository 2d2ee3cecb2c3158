# A node listed no accused member although its latest header convicted one

Found by a model testing the operator's commands.

**Symptom.** `GET /v1/evidence` answered 200 with an empty list after a start with lost or damaged proofs, until the proof arrived.

**Cause.** The route checked only that the node was current.

**Fix.** It answers 503 for an empty list while the latest header convicts a member.

**Test.** `api.MissingProofOfConvictedMemberIsNotCalledAbsent`.

**Cost.** The answer can also be 503 during the one batch whose handover reinstates the last convicted member.
