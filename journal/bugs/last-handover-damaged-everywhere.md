# Damage to every copy of the last handover stopped the network

Found by a model testing damaged files.

- **Symptom.** After one flipped bit in the last record of each `handovers.log`, all nodes stayed `catching_up`.
- **Cause.** No other file held the member set in office.
- **Fix.** `handovers.last` holds a copy, which a start verifies and uses if `member.set` names it.
- **Limit.** The copy is not synced, because a delivery would wait for that. An earlier record that every node has lost must come from a backup or an observer.
- **Test.** `node.ClusterResumesAfterDamageToEveryLastHandoverRecord`.
- **Cost.** One write for each handover.
