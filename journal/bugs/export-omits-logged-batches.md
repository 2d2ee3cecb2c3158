# A final export lacked the batches of a full disk

Found by a model testing the operator's procedures.

- **Symptom.** A node with a full disk delivered final seals up to batch 47. After its stop, `export --data-dir` exited 0 at batch 8.
- **Cause.** Only the vote log, which is preallocated, held the later certificates, and only a start read them.
  A node with a remote signer, or one that had stopped voting, held them only in memory.
- **First fix.** `export` continues the archive with the certificates in the directory's copy of the vote log, and refuses a gap between them. That left the second case.
- **Fix.** On a full disk, a node syncs each certificate to the preallocated `overflow.log` before it delivers it, and `export` reads that too.
- **Failed attempt.** Reading only the batches after the archive's latest: after a restart, the signer's last certificates leave a gap in the archive.
- **Third fix.** `--at` and a distant `--checkpoint-batch` failed on logged batches. They are now part of the read-only archive: `cli.ExportOfLoggedBatchesEqualsThatOfArchivedOnes`.
  A range with batches that no file holds is refused. [Other disk faults](failing-disk-delivers.md) now use the log too.
- **Tests.** `cli.ExportIncludesBatchesThatOnlyVoteLogHolds`, `signer/remote.FullDiskNodeStoresEachDeliveredBatch`, `node.FullDiskDeliversNoBatchBeyondOverflowLog`.
- **Cost.** 1 MiB of disk, written once at each start. A node with a full disk stops delivering after about 1,700 batches, or at once if it cannot write the log.
