# Batches that only a standby stored were never repaired

Found by two models, testing the core and the operator's tools.

- **How it showed:** after a failover at every firm, all voting nodes lacked the batches that their former holders stored. History that a member with a standby imported never reached the others, because the stop for the import had passed the lease.
- **Cause:** gaps are repaired over links, and a standby has none.
- **Fix:** the holder publishes through its signer the gaps in which its peers have made no progress for 2 s. Its other nodes offer 256 certificates at a time, which get the checks of a peer's response. Other members then repair from the holder.
- **Rejected:** treating the standby as one more peer of the back-fill, whose window would shrink to 2 batches at the pages' latency; a query at the standby's peer port, which a firm's own nodes need not reach; and filling standbys all the time, which would move a whole history through the signer.
- **Test:** `remote.HolderRepairsGapFromItsStandby`.
- **Cost:** while it lasts, about 600 certificates a second through the signer, by calculation. The new pages have an encoding of their own, so a node of the previous release still reads all others.
