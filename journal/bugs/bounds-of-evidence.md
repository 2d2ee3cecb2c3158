# Four limits of the evidence, and the attempts at them

All were found by models, by reading or on real nodes.

## Forgeries delay their sender's proof

Only a check of each signature finds the valid one among forged ones, and 99 liars can each deliver 4,096 in one message: 400 s of checks.
A forger's checks had only the 5% of a core that all members share. They now also take whatever the other jobs leave of the 15%.
On real nodes, the proof after 2,000 forgeries took 15.3 s instead of 25.6 s, in one run each.

Discarding the rest of a message after its first forgery would meet the deadline only by definition, and turn a late proof into none.

A batch check does not help: it finds a few invalid signatures among valid ones, but a sum with one forgery says nothing about the others.
Nor does announcing them unchecked, because the liar can make each conflict with something. Shorter messages and an earlier expulsion would help only against a few liars:
20 forgeries by each of 99 take 13 s. A whole core would still need 400 s for their chains, and starve the voting on a shared host.

`evidence.ChecksOfAnOffenderUseTheTimeThatOtherJobsLeave`, `evidence.KnownIssueForgeriesDelayProofOfTheirSender`.

## A commit beside an abstention

A build that stored single abstentions, and took that pair as evidence, was run in the simulator. A member was restored to before its commit vote, which the coordinator held, and then abstained.
The coordinator had a proof against that honest member. A liar can send the same messages, so no rule tells them apart, and [a restored member must abstain](../decisions/abstentions.md) for a cluster to resume after a power loss.

Reserved rounds do not change that. They keep a restored member from *voting* in the rounds that its earlier log had reserved, and abstentions are what ends those rounds if the quorum needs it.
The simulator's honest member still signs the pair with them. A liar can run that member's program, fencing requests included, so a ballot or a flag in the abstention would not tell them apart either.
Members of a5c6ce3f may also have signed such pairs already.

`evidence.KnownIssueCommitAndAbstentionGoUnproved`, `sim.RestoredMemberAbstainsAfterUnwitnessedCommitVote`.

## A power loss before the sync

A statement on which the node does not act is synced at once, or 625 ms after the previous sync. Syncing each at once raised a node's syncs from 7.5 to 23 a slot at 24 members, on the disk of the vote log, and lets any liar cause them without end.
It also leaves the duration of the sync. The node acknowledges no such statement, so losing it is the same to everyone as losing its packet. The interval stays.

`proofs.OnlyAcceptedStatementsAreSyncedWithoutDelay`.

## A commit that exceeds the locked memory

A commit locked both siblings of every page, although bbolt merges pages only after a deletion. It now locks them only then, so three times as many scattered additions fit.
Splitting a commit would break its atomicity, on which the indexes depend. Locking the whole table needs a privilege, and lets a flood pin gigabytes.

`evidencetable.OnlyADeletionLocksTheSiblingsOfItsPages`, `evidencetable.KnownIssueLargeCommitWaitsForDiskInPageFault`.
