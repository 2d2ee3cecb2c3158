# A node with a growing inbound delay answered as current

Found by a model testing the answers after a pause.

**Symptom.** With an inbound delay that grew to 4 s, a node stayed ready, and answered 404 for certified batches.

**Cause.** Each certificate postponed the survey of the peers, also one that was seconds old.

**Fix.** Only a recent certificate postpones the survey, or shows that its signers can vote. That alone left 11 of 80 stale answers, because a report
with the same delay as the certificates confirmed the head. While only delayed certificates arrive, a report now has to come within a second.

**Test.** `node.DelayedCertificatesPostponeNoSurvey`.

**Cost.** A node whose certificates all seem over 1.25 s old surveys its peers as in a stall.
