# A stream reported a decided round as open

Found by a model running `scenarios/seals.json` with 300 members on a slow disk. In one of two runs, three restarted members streamed batch 26 of round 38,
and then round 34 or 35 as an open `no_quorum`.

**Cause.** Until its first published certificate, the feed took the latest batch from the archive. The archive gets a batch before its sync, so a restarted node served
what its durability gate still withheld. When the first sync ended, the gate published the older batches and their leaderless rounds, and the latest batch went backwards.
Separately, a stream got the node's open rounds even if it had resumed after a batch that the node lacked, as after a pause.

**Fix.** The archive's highest header at the start stays the latest batch until a published certificate reaches it, and decides the rounds up to its own.
The gate's delivered batch never decreases either. A stream gets open rounds only while it waits for the node's next batch and the node is current.

**Rejected.** Publishing the stored certificate at the start: its member set may be unknown, retired keys may have signed it, and restored seals need the earlier records.

**Tests.** `feed.LatestBatchNeverDecreasesAfterRestart`, `node.RestartedNodeDoesNotDeliverUnsyncedBatchFromArchive`, `api.StreamResumedAheadOfNodeGetsNoDecidedRound`,
`api.StreamWithholdsOpenRoundsUntilNodeIsCurrent`.

**Cost.** The first batches after a restart wait for their sync, like all others.
