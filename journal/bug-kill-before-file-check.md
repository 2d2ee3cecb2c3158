# A kill before the next check of the files loses a deleted one

Found by a model reading [the checks of state files](state-files.md). Open.

**Symptom.** If a file in `approved-changes/` is deleted and the process is killed before its next check, the next start reports the approvals as lost.

**Cause.** The only other copy was in the memory of that process. Checks at a shorter interval would only narrow the window.

**No fix.** Fetching approvals from other members needs a new message, and was not attempted.

**Test.** `members.KnownIssueKillBeforeFileCheckLosesApprovals`.
