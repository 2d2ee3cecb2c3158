# Retired keys halt every node through one that lags (open)

**Found** by a model testing the [fix for forks before a handover](bug-fork-before-handover.md), on the evidence machines alone.

**Symptom.** Of four members, one lies and one lacks the handover. The liar shows each node a pair of contradicting certificates of the retired set. All three honest nodes halt. With no node lagging, none does.

**Cause.** For the lagging node the pair is of the latest set, so it halts and reports the fork. With the liars that makes `f + 1` reporters, which the others take as proof.

**No fix.** These options were reasoned, not built:

| Option | Why not |
| --- | --- |
| Count only reporters that know the latest set | The members on the other branch of a real fork do not know it either. |
| Require more reporters | Each further lagging node adds one. A real fork with `f + 1` members on the other branch would again leave one branch serving. |
| Report only a pair that contradicts the node's own chain | Retired keys can first extend that chain. |

A current node has the same inputs in both cases. The earlier fix stays, because its bug was worse: honest nodes went on serving two headers for one batch,
and clients could settle on both. This one gives no wrong leader, and needs a quorum of leaked keys.

**Test.** `evidence.KnownIssueRetiredKeysHaltClusterThroughLaggingNode`.
