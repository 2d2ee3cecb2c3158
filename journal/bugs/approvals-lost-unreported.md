# Deleted approvals were neither restored nor reported

Found by a model testing state files.

**Symptom.** After any restart, a file deleted from `approved-changes/` stayed missing, without a log line. No peer supplies it, and the backup omitted it.

**Cause.** Only the process that wrote a file watched it.

**Fix.** Each start watches all intact files. `approved-changes.index` lists their names, so a start also reports one that was lost while the node was stopped. The backup includes both.

**Rejected.** Deriving the expected files from the handovers: a joiner, or a node that was down, never had them, and would warn at every start.

**Test.** `members.TestLostApprovalsAreRestoredOrReportedAfterRestart`, `docs.TestBackupStoresContentOfLinkedKeyFile`.

**Cost.** The files stay in memory, about 60 kB for each change at 300 members.
