# A full disk left empty evidence files without end

**Found by** a model testing a node on a full disk. `data/evidence/` gained an empty file with each failed write.

**Cause.** A failed write closed its segment, so that a torn entry stayed the last of its file, and the next write created another. The records of the failed write were dropped.

**Fix.** The segment stays open, and the next write repeats the entries at the same offset. Up to 16 MiB of a series wait for that, and the node retries every 2 s.
The start deletes existing empty segments. An unreadable segment no longer hides the later ones.

**Tests.** `evidencelog.FullDiskAddsNoFilesAndLosesNoRecord`, `evidencelog.LoadSkipsUnreadableSegmentsAndDeletesEmptyOnes`.

**Cost.** Up to 30 MiB of memory while the disk fails under a flood.
