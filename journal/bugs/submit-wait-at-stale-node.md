# `members submit --wait` denied a change at a node that was cut off

Found by a model testing partitions.

**Symptom.** The other members had applied the change. The command exited with 1 at the isolated node, which means that it has not taken effect.

**Cause.** That node's handovers were taken as complete, and its refusal for lack of a quorum as the verdict.

**Fix.** A refusal is the verdict only after the latest batch of a current node. Otherwise the status is 2.

**Test.** `cli.TestWaitAtStaleNodeGivesNoVerdict`.

**Cost.** With `--wait`, a refusal in an outage takes 10 s, and has the status 2.
