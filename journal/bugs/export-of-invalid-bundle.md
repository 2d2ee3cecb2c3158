# `export` replaced a valid bundle with an invalid one

Found by a model testing the audit tools.

- **Symptom.** With a torn `handovers.log`, `export --data-dir` exited 0, and `audit` refused the result. A node's manifest could also claim batches that its bundle lacked.
- **Cause.** `ReadExtent` checked only frames and proofs.
- **Fix.** It applies the audit's rules on order and links, and requires the handovers to lead to each header's member set. A source without any handover must have the same set in its oldest batch.
  That set must be the genesis set, whose hash each start records in the archive's `settings` file for `--data-dir`. That also reads the handover count in `validated.mac`.
- **First attempt.** It still wrote the evidence of a member set whose handover was lost, as a model testing the fix found. A bundle now has only evidence of its own sets, and `ReadExtent` checks that.
- **Limit.** A data directory that only an earlier release has opened has no `settings`, and nothing else in it names the genesis set. Without `validated.mac` too, `export` misses the loss of every handover if the source retains only one member set's batches, unless
  the bundle has the previous epoch's end and stops at the first handover. `audit` refuses such a bundle.
- **Tests.** `TestExportRefusesSourceThatLacksHandover`, `TestExtentRefusesMissingBatches`, `TestExportOmitsEvidenceOfLostMemberSet`, `TestExportWithGenesisDetectsLossOfAllHandovers`,
  `TestExportRefusesDirectoryThatLostValidatedHandovers`, `TestExportRefusesObserverDirectoryThatLostAllHandovers`, `TestCommandsOnStoredHistory`.
- **Cost.** `export` decodes and hashes each header.
