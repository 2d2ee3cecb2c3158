# With remote signers, full disks lost hundreds of batches

Found by two models, testing storage and the signer. All nodes' disks were full for over 512 periods. The nodes reported
`voting` throughout, and afterwards all lacked the same batches.

**Cause.** The archive's queue dropped batches on the assumption that the vote log fills first. A remote signer's never does.

**Fix.** The [limit on prepare votes](signers-lose-batches-at-power-loss.md) stops such a node, which reports `vote_log_full`.
With local keys the limit is 512 batches, the length of the queue, so no node prepares beyond what it still holds.

**Wrong first.** Such nodes still sent skip votes. Their peers then reported `timeout` in place of `no_quorum`, and skip certificates
accumulated in memory. After a failed write, the limit covers skip votes too.

**Tests.** `signer/remote.NodesWithFullDisksStopVotingBeforeSignersDropBatches`, `signer/remote.PeersOfNodesWithFullDisksReportNoQuorum`.

**Cost.** With a remote signer, a full archive stops the member's votes after `seal_lag` batches.
