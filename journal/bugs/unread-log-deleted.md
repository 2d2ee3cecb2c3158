# Read errors at a start deleted the log of received statements

**Found** by a model testing the evidence on real nodes. A first fix retried for 10 s, and left longer errors as a known issue.

**Symptom.** A node was killed 3 s after it had logged half of a conflict. Reads of the log failed with EIO at its next start. No honest node ever had a proof.

**Cause.** The first commit of the table released every segment of the earlier process, whether or not the replay had read it. A failed listing of the directory had the same effect.

**Fix.** A segment whose read failed stays on disk, also across restarts, and takes none of the log's 32 places. A task reads it again, after 250 ms and then up to a minute apart, passes its statements as late ones, and deletes it once the table has committed them.
That read skips unreadable pages, so a lasting bad sector costs only its own entries. The replay uses the log's own list of segments, and no longer waits, so the node compares new statements meanwhile.

**Rejected.** Repeating the whole replay would restore deleted forgeries, and make their sender an offender every minute.

**Cost.** A segment with a lasting bad sector stays until an operator deletes it.

**Tests.** `proofs.UnreadableLogSurvivesCommitsAndRestartsUntilItIsRead`, `evidencelog.UnreadSegmentsStayOnDiskAndLeaveTheLogItsRoom`, `evidencelog.RereadLosesOnlyTheEntriesOfAnUnreadablePage`.
