# A second process voted after a key rotation

Found by a model testing member changes.

**Symptom.** A member had rotated its keys. A second process with the same key file and an empty disk expelled the one peer that was linked to both
processes, voted, and got the member convicted within 5 s.

**Cause.** `HandleProbeReply` verified the first process's answer with the key of the engine's own member set, which was still the genesis set, and took the
failure for a forgery by the relay. The recovery that starts in the new set then had no relay. `Guard.AddProbeReply` used the same lagging set.

**Fix.** A probe is answered with, and an answer verified against, each key that this process holds in the latest trusted set or in a candidate successor.
A relay is never blamed, because it verifies nothing; a quota of two checks a second, with a burst of 16, bounds its cost instead.

Reading the code for the same mistake gave two more cases. A process without the current set's keys ignored every answer, so two processes of a joiner would both have
voted at the handover. A process whose key file gained the current keys was already past its horizon, and voted without a probe; it now starts a recovery.

**Rejected.** Accepting an answer under any key in the key file: a leaked retired key could halt the member. A new recovery for every member that gains keys at a handover:
a set whose joiners are needed for its quorum would wait four periods.

**Tests.** `consensus.SecondProcessHaltsBeforeItReachesItsRotation`, `ProbeIsAnsweredWithEachUnretiredKey`, `KeysThatArriveLateStartARecovery`,
`guard.ProbeAnswerIsVerifiedWithKeyOfLatestSet`, `node.SignerFindsKeysOfSelectedCandidate`.

**Cost.** A node that gets its missing keys votes two rounds later.
