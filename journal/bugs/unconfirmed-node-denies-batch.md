# A node on a disk snapshot denied a batch that it had delivered

Found by a model testing restarts. Two of four members booted from snapshots and reached a lagging third. They answered 404 while they reported `vote_log_unconfirmed`.

`MayLackDeliveredBatch` covered only a lost log. It now covers the wait for witnesses too (`consensus.UnconfirmedMemberIsNotCurrent`).
The cost is that a rebooted node answers 503 about the present until `q` others have replied.
