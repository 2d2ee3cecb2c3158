# A second standby never got the lease in a stall

Found by a model testing the remote signer.

- **How it showed:** the holder and the first standby were partitioned, and the second standby would have completed a quorum. The stall lasted.
- **Cause:** only the standby that had connected first was a candidate, also if its reach ruled it out.
- **Fix:** any standby that is better connected gets the lease, and the rotation in a stall skips those without a quorum.
- **Test:** `signer/remote.StallPassesLeaseToSecondStandbyIfFirstLacksQuorum`.
- **Cost:** none.
