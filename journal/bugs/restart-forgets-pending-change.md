# A restarted node accepted a change beside a pending one

**Found** by a model testing member changes with restarts. The change that had been accepted first was then dropped.

**Cause.** Only the node that accepted a request stores it, and it sent it again only once in an epoch.

**Fix.** On each new link, that node and about 16 random others send their pending changes. Storing them everywhere would not have reached a node that was down at the submission.

**Test.** `membership.RestartedNodeRefusesChangeBesidePendingOne`.

**Cost.** A node that relinks gets about 17 copies of each pending change, and verifies one.
