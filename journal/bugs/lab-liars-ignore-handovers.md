# The lab's liars stayed in the genesis set

Found by a model that recorded histories with liars across member changes.

**How it showed.** After one key rotation, liars with eight behaviours coordinated 23 rounds and never acted. So runs on real processes tested lying coordinators only before their first handover.
The simulator's liars were not affected.

**Cause.** Only the simulator gave the adversary the later member sets.

**Fix.** A liar reads its node's handover log when its engine reports a set that it lacks. It still does not follow a rotation of the coalition's own keys.

**Test.** `member.LiarFollowsHandoverOfItsNode`.
