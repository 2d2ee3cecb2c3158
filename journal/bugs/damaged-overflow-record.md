# A damaged overflow record hides the later ones

Found by a model testing the overflow log.

- **Symptom.** After one flipped bit, `export --data-dir` exited 0 with 177 of 221 batches.
- **Cause.** The first invalid record ends the log, as a torn write does.
- **Fix.** The reader continues at the next offset with a valid checksum, also after an unreadable page. An export refuses the resulting gap, and needs `--to` if the last record is invalid.
- **Tests.** `overflowlog.DamagedRecordHidesNoOtherRecord`, `overflowlog.UnreadablePageHidesNoLaterRecord`, `cli.ExportAfterDamagedOverflowTailNeedsLastBatch`.
- **Cost.** A torn last write also needs `--to`, or a start with free space.
