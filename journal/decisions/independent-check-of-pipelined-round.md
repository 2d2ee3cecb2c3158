# An independent check of the pipelined round

A model that had written none of the code tried to break the pipelined round, and the changes to delivery and timeouts that are on by default.
It read the voting rules, the signer's guard, the restart fence and the pacemaker, and ran chosen pairs of faults. The code was that of commits 6e8fd043 and de3bf3fa.

## Findings

| Finding | Found by | State |
| --- | --- | --- |
| **A member without `pipelined_round` can stop batches permanently** in a network that has the key, or had it. It does not defer the prepare certificate of a child whose parent's commit certificate a faulty coordinator withholds. So it leaves the child's round, which then gets no skip certificate, and the parent is never repeated. Turning the key on again does not help, because that round cannot be entered again. | reading, then the simulator | Open: `TestKnownIssueDisabledPipelinedRoundStopsBatches`. The deferral and the head in the commit vote's record must not depend on the key. |
| A chained anchor that a slow signer returned only in the next round could cite a ticket that the prepared header convicts. The coordinator would have treated its honest sender as an offender. | reading; not reproduced in a cluster | Fixed in 7c079392. |
