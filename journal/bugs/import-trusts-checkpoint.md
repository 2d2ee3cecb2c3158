# `import` called a damaged archive complete

Found by a model testing the operator's commands.

**Symptom.** It exited with 0 although records were damaged, or a killed import had left hundreds of batches of a lost segment missing.

**Cause.** It trusted the checkpoint's list of stored batches. A lost segment became a gap only in memory, and the first write recreated its file.

**Fix.** `import` first reads every record. Opening an archive writes a checkpoint, with the same snapshot, if a segment is lost.

**Test.** `observer.ImportRepairsDamagedRecords`, `archive.LostSegmentStaysGapAfterKill`.

**Cost.** Each import reads the whole archive, and checks the signatures that a refetch left unchecked.
