# Four gaps in the fixes of the evidence

**Found** by a model testing those fixes on real nodes, within half an hour of each.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a torn write and a kill, a node expelled every honest peer. | The search for the next intact entry of the log looked inside the torn message, where a liar had put entries in their names. The risk was seen, and wrongly taken for remote: a full disk tears a write at a predictable place. | Each segment's checksums start from a random key in its name. A segment without a key is not searched. |
| A clean restart erased a vote that followed 16 invalid sums. | It waited for its check only in memory, and the log was released. | It waits in the table. |
| A relayed seal was lost by a restart, or by a jump over its header. | It waited only in memory, and only for the headers that the machine had seen. | It waits in the table, and the archive supplies the header. |
| Read errors of 8 s made the repair erase an intact table. | Each page that failed twice counted as lost, and was freed. | The repair frees no page after an unreadable one, and fails until it has been tried 15 times, or 300 if over 16 pages, or most, are unreadable. Holes and cached pages stay readable in an outage, which a first rule overlooked. |

**What remains.** A valid signature among 2,000 invalid ones took 25 s to prove, and 27 s before these fixes: `KnownIssueForgeriesDelayProofOfTheirSender`. A batch check finds the invalid signatures among valid ones, but not the reverse, and the checks' share of the processor is limited.
Refusing a chain with many entries about one round would bound the wait, but would discard a half that has reached the node.

**Cost.** One search of the table in each tick. A lasting bad sector keeps the stored halves from being compared for about 30 s.

**Tests.** `evidencelog.TornMessageYieldsNoEntryThatItsSenderEmbedded`, `evidence.ValidSumAmongManyForgedOnesOfItsRoundSurvivesRestarts`, `evidence.SealWaitsForItsHeaderAcrossARestartAndAJump`, `evidencetable.RepairOutlastsReadErrorsAndGivesUpOnlyOnALastingOne`, `evidencetable.RepairOutlastsAnOutageInWhichCachedPagesAreReadable`.
