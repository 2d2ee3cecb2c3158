# A kill before the next check of the files loses a deleted one

Found by a model reading [the checks of state files](../decisions/state-files.md). Open.

**Symptom.** If a file in `approved-changes/` is deleted and the process is killed before its next check, the next start reports the approvals as lost.

**Cause.** The only other copy was in the memory of that process. Checks at a shorter interval would only narrow the window.

**No local fix exists.** The next start has the disk of a node whose file was deleted while it was stopped, and a second copy in the data directory goes with the same `rm`. Observations exist only at the node that signed them.
Fetching approvals from other members needs a new message, and was not attempted. The loss is reported, and no vote, certificate or proof depends on these files.

**Test.** `members.KnownIssueKillBeforeFileCheckLosesApprovals`.
