# A node could lose a proposal for which it had voted

**Found** by a model reading the [fix for lost statements](statement-lost-in-kill.md). The prepare vote did not wait for the evidence log. A kill or power loss just after it could take the only copy of a coordinator's second proposal.

**Fix.** The vote log's record of a prepare vote includes the signed proposal, so the sync that precedes the vote covers it. A start passes those proposals to the evidence machine.
A remote signer gives the latest one to the node that takes its lease.

Making the vote wait for the evidence log was rejected. It would put a pass and a second file's sync into every round, and a node with a remote signer would stop voting on a slow disk.

**Tests.** `node.PreparedProposalSurvivesLossOfUnsyncedEvidence`, `remote.NewHolderGetsTheLastPreparedProposal`, `OnlyAHolderOfVersion2GetsThePreparedProposal`.

**Cost.** 177 bytes in each prepare record at 300 members, and no sync. An older release cannot start on such a log.

## Still open

A kill can take any other statement before its write (`evidence.KnownIssueKillBeforePassLosesStatement`). No fix closes that interval: a message is in the kernel's socket buffer before
the process can write it, and a liar does not send it again. These options for shortening it were reasoned, not built:

| Option | Why not |
| --- | --- |
| Write on the goroutine that reads the socket | A blocked disk would stop the node from reading certificates, and each flooded statement would cost a system call. |
| Copy to a mapped file | A page fault blocks in the same way, and on a full disk ends the process. |

A seal is also served and cited before its sync. Whoever gets it from the node gets the signature too.
