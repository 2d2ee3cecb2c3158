# A ready joiner lacks matches from members that have moved (open)

Found by a model testing histories of member changes on real processes, and reproduced in the simulator.

**How it showed.** Two of five members had once returned without `votes.nonces`, and had voted since. With a third down, a joiner with the marker of its `keygen` replaced a fourth.
The handover applied, and batches stopped. The joiner reported `vote_log_unconfirmed`.

**Cause.** A recreated `votes.nonces` lacks every record, also of ids that are issued later, and a missing record matches nothing. Only a member with a confirmed log can replace it.
The readiness rule assumes that a joiner with a marker gets `q - 1` matches, and so does not demand `q` other ready members. Ids from 4,096 on have no empty record at any member, because ids are never reused and only the lower ones are filled.
A unit test shows that missing record; the stall of such a joiner follows by reading. A higher constant would only move the limit, and enlarge every file.

**Why it is not fixed.** The stall needs a new set in which the joiner completes a bare quorum, and one more member or `recover` ends it. These rules were considered, and none was built:

| Rule | Objection |
| --- | --- |
| Every joiner needs a quorum of other ready members. | A change that needs its joiner, which works in a network without moves, would stay pending. |
| A readiness states whether its signer has the joiner's record. | It needs a new signed field, and a node does not know its remote signer's records. |
| With a witnessed floor, a member stores empty records for the ids that no set has named yet. | It looks safe, because no earlier process can have been a witness for those ids. But a wrong empty record can confirm a stale machine, the model has no such step, and the guard would have to write records outside a batch of presentations. This is the rule to model first. |

**Tests.** `sim.KnownIssueJoinerWithoutMatchesStallsBareQuorum`, `signer.KnownIssueHighMemberIDHasNoEmptyRecord`.
