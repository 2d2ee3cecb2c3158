# A healthy standby reported the named member set as lost

Found by a model testing rotations with standbys: in 7 of 13, the standby logged the error that tells the operator to submit the change again.

**Cause.** The error follows 20 requests to linked peers. They were counted although a standby has no link.

**Fix.** Without a link the count stops at 10.

**Test.** `membership.ReportLostNamedSetOnce`. **Cost.** None.
