# Liars and one misled member ended a dispute

Found by a model reading [the stored dispute](first-handover-wins.md).

**Symptom.** A node with a forged handover was disputed, and restarted. `f` liars and one other node with the same forgery linked first, and sent agreeing digests. It deleted `handovers.disputed` and served the forgery again, until `f + 1` dissenters had linked.

**Cause.** `f + 1` supporters ended a dispute, because one of them is honest. An honest member can be misled too.

**Fix.** A dispute ends only when at most `f` members of the latest set have not agreed, counting the node itself as agreeing. The rest are then too few to dispute it. A lower count would end disputes that the missing members would raise again.

**Test.** `members.LiarsAndMisledMemberResolveNoDispute` fails without the fix.

**Cost.** A node with the authentic handovers that `f` liars and a misled node have disputed needs all the other members to agree, and so the misled node's repair, while the liars keep dissenting.
