# After recover, a renewed certificate keeps the only node from the lease

Open. Found by a model testing the [fix for empty standbys](empty-standby-forks-restored-network.md) on real processes.

**How it showed.** A node had renewed its certificate with the documented commands, which appended to the signer's list. After `recover` of a lost log, the signer awaited a node for the old certificate, and the stall went on.

**Cause.** The signer counts each listed certificate as a node.

**What changed.** The documented commands now write the list anew, so a renewal leaves no old certificate in it.

**A fix that was undone.** A node listed the certificates that it had used in its data directory, and stood for those with its subject. A further model cloned a node's data directory for a standby with the same subject.
After a restore that standby answered for the node, which held the imported history, and the network forked.
The clone has every file and certificate that the renewed node has, so nothing that a node reports can tell them apart. Only the operator knows.

**Test.** `remote.KnownIssueReplacedCertificateBlocksLeaseAfterRecover`.
