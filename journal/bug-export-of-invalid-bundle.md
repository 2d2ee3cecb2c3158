# `export` replaced a valid bundle with an invalid one

Found by a model testing the audit tools.

- **Symptom.** With a torn `handovers.log`, `export --data-dir` exited 0, and `audit` refused the result. A node's manifest could also claim batches that its bundle lacked.
- **Cause.** `ReadExtent` checked only frames and proofs.
- **Fix.** It applies the audit's rules on order and links, and requires the handovers to lead to each header's member set. A source without any handover must have the same set in its oldest batch.
- **Limit.** `export` has no genesis, so it knows neither the genesis set's hash nor its epoch length. It misses the loss of every handover if the source retains only one member set's batches, unless
  the bundle has the previous epoch's end and stops at the first handover. `audit` refuses such a bundle.
- **Tests.** `TestExportRefusesSourceThatLacksHandover`, `TestExtentRefusesMissingBatches`.
- **Cost.** `export` decodes and hashes each header.
