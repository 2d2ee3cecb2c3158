# Joiners never followed the chain once no genesis member ran

**Found** by a model testing member changes. After all genesis members had left, a change that replaced all four members stopped the network for good, with no fault. One that replaced two missed four slots.

**Cause.** A joiner's engine starts in the genesis set, and sent its status and its requests only to that set's members. It stayed at batch 0 until its handover, at which the leavers dropped its links.

**Fix.** An engine whose set has retired asks any linked peer. A leaver stays linked to the new set for the grace period. Queries cover whatever is later (handover-held-by-leavers.md).

**Test.** `consensus.EngineInRetiredSetSendsStatusToLaterMember`, `membership.LeaverLinksToJoinersDuringGracePeriod`. The simulator missed it because its applicants are linked to everyone from the start.

**Cost.** None.
