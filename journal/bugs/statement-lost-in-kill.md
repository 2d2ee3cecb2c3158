# A kill or a power loss lost half of a conflict

**Found by** a model testing evidence under kills. SIGKILL 0.8 s after a vote arrived, or a power loss 15 s after a seal was recorded, left a conflict unproved.

**Cause.** A received statement waited up to 625 ms for a pass, and then three ticks in memory for a certificate. The series of statements that the node acted on was never synced by itself.

**Fix.** A statement starts a pass, which appends it to the write-ahead log `received-N`. The machine replaces that log with its unclassified entries once they are the minority,
so in a healthy cluster it holds about 1,024 entries. A statement that the node acts on is synced at once, in a series that no flood can enlarge.
Stored statements of a member set that the node must fetch again were dropped at the start; they now wait for that set.

Storing each statement as an ordinary record was rejected: a collector would have filled the long-lived series with 600 votes a round that a certificate replaces.
The member's vote does not wait for the sync, which runs beside that of the vote log. A power loss within that one sync can still take a seal, but [no longer a prepared proposal](prepared-proposal-lost.md).

**Tests.** `evidence.ReceivedStatementSurvivesKillAfterOnePass`, `ReplacedReceivedLogKeepsUnclassifiedStatements`, `StoredStatementsWaitForTheirMemberSet`,
`node.ReceivedVoteStartsThePassThatWritesIt`, `node.OnlyAcceptedStatementsAreSyncedWithoutDelay`.

**Cost.** One sync for each proposal and seal. A pass every 20 ms while votes arrive, and about 190 unsynced bytes for each vote that precedes its certificate.
