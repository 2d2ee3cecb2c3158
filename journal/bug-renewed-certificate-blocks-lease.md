# After recover, a renewed certificate kept the only node from the lease

Found by a model testing the [fix for empty standbys](bug-empty-standby-forks-restored-network.md) on real processes.

**How it showed.** A node had renewed its certificate with the documented commands, which append to the signer's list. After `recover` of a lost log, the signer awaited a node for the old certificate, and the stall went on.

**Cause.** The signer counted each listed certificate as a node.

**Fix.** A node lists the hashes of the certificates that it has used in its data directory, and in its heartbeats. It stands for those that also have its subject.

**Rejected.** The subject alone: two nodes with one subject would let an empty standby answer for an imported history, which forks a restored network. The list alone: a standby's data directory can be a copy.

**Test.** `remote.RestoredSignerAwaitsNoCertificateThatItsNodeHasRenewed`.

**Open.** A certificate that the data directory does not list cannot be told from that of an absent node: `remote.KnownIssueUnrecordedCertificateBlocksLeaseAfterRecover`.
