# A final export lacked the batches of a full disk

Found by a model testing the operator's procedures.

- **Symptom.** A node with a full disk delivered final seals up to batch 47. After its stop, `export --data-dir` exited 0 at batch 8.
- **Cause.** Only the vote log, which is preallocated, held the later certificates, and only a start read them.
- **Fix.** `export` continues the archive with the certificates in the directory's copy of the vote log, and refuses a gap between them.
- **Open.** A node with a remote signer, or one that has stopped voting, delivers batches that only other members have stored. No export can read those, and withholding them would end all service on a full disk.
  `TestKnownIssueFullDiskNodeDeliversBatchesThatItCannotExport` shows that.
- **Test.** `cli.ExportIncludesBatchesThatOnlyVoteLogHolds`.
- **Cost.** One read of 1 MiB.
