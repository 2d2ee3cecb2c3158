# Retired keys halt every node through one that lags (open)

**Found** by a model testing the [fix for forks before a handover](fork-before-handover.md), on the evidence machines alone.

**Symptom.** Of four members, one lies and one lacks the handover. The liar shows each node a pair of contradicting certificates of the retired set. All three honest nodes halt. With no node lagging, none does.

**Cause.** For the lagging node the pair is of the latest set, so it halts and reports the fork. With the liars that makes `f + 1` reporters, which the others take as proof.

**Failed attempts.** Both ended this symptom, and both made `evidence.ForkOfRetiredSetHaltsOnceOverAThirdReportIt` fail.

| Built | Result |
| --- | --- |
| Count no reports | Every node still halted once the lagging node's vote was on a forged child of a forged header, which makes `f + 1` current signers. And of `f + 1` real culprits, one could rotate to keep a branch running. |
| Count reports only beside a proof | A real fork no longer halts if its proofs are missing, and a liar needs only to sign two votes. |

These options were reasoned, not built:

| Option | Why not |
| --- | --- |
| Count only reporters that know the latest set | The members on the other branch of a real fork do not know it either. |
| Require more reporters | Each further lagging node adds one. |
| Report only a pair that contradicts the node's own chain | Retired keys can first extend that chain. |
| Report only what arrived before the handover's time | Culprits can extend the second branch after it. |
| Do not store a halt on reports | After a real fork, a restarted node would serve its branch again. |

**No fix exists** for both this and [the fork that halts one branch](fork-before-handover.md). Members that rotate and then sign with their old keys make a real fork. A thief of those keys
sends the same messages at the same times. Every node has the same inputs in both runs, so a rule that halts all in the first halts all in the second.
The rule stays on the side of halting, which gives no wrong leader.

**Test.** `evidence.KnownIssueRetiredKeysHaltClusterThroughLaggingNode`.
