# A seal was sent only once

Found by models testing storage, rounds and member changes.

**Symptom.** An acknowledged seal ended void after a restart of all nodes, after a link reset of 50 ms, and at a handover whose joiners were a quorum.

**Cause.** `SendSeal` made one send, to the current members that were linked at that instant. No holder offered a seal later, a seal was accepted only from its
leader, and one early seal of a sender displaced another.

**Fix.** Every holder offers its open seals on each new link, and to the joiners once the set that records them has begun. A sender may have 16 early seals.

**Wrong first idea.** Relaying the existing `Seal` message. The evidence machine takes that as a statement of its sender, in released nodes too, so the leader's signature would
have counted as the relay's forgery. Relayed seals have their own message, which a released node drops. It names the sealed header, so that a
relay on the other side of a fork is not taken for a forger.

**Tests.** `consensus.OpenSealsAreOfferedOnEachNewLink`, `OpenSealsAreOfferedToJoiners`, `EarlySealsOfSeveralBatchesSurviveAFlood`, `RelayOfAnotherHeadersSealIsNoOffender`.

**Cost.** 168 bytes for each open seal on each new link, and from each member to each joiner at a handover.
