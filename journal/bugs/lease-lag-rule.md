# A standby's certificate moved the lease needlessly, or not at all

Found by models testing the remote signer.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a blocked signer disk, neither node served. | The signer took its own lack of progress for the holder's. | Time in which the holder's calls wait does not count. | `signer/remote.BlockedSignerKeepsLeaseWithHolder` |
| A holder that was cut off before a handover kept the lease for 15 s. | The signer could not verify the new set's certificates, and took handovers only from the holder. | A standby fetches the handover and passes it on. | `signer/remote.StandbyGivesSignerTheHandoverThatHolderLacks` |
| At a round trip of 1.2 s the lease alternated for good. | A new holder had 3 s to link. | That time grows with the duration of the standby's fastest query, and with each holder that failed. | `signer/remote.NewHolderGetsTimeToLink` |
| A faulty coordinator could move a lease (from reading, not reproduced). | One certificate from one member counted as lag. | The next batch counts only from more members than may lie. | `node.CertificateOfFaultyCoordinatorAloneShowsNoLag` |

Giving the shown certificate to the holder was rejected: a holder that is cut off would then keep up through its standby, and never lose the lease.

The cost: a holder that dies without closing its connection while the signer's disk is blocked keeps the lease until its session times out.
