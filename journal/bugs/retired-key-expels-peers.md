# A process with other keys made a node expel every peer

Found by a model testing member changes.

**Symptom.** A firm rotated its keys onto a new machine while the old one ran. One of the two expelled all honest peers for 10 minutes.

**Cause.** Each process answered the other's probe with its own key. The other verified it with a different one, and marked the relay as an offender.

**Fix.** That of [the second process](second-process-after-rotation.md): a relay is not blamed, and two processes conflict only if they share an unretired key.

**Tests.** `consensus.ProcessesConflictOnlyIfTheyShareKeys`, `InvalidProbeAnswersCostFewChecks`.

**Cost.** A faulty relay can cause two checks of an answer a second without losing its link.
