# An export from bundles omitted the checkpoint's batch

Found by a model testing the auditor's tools.

**Symptom.** `export --bundle DIR --checkpoint-batch K` succeeded for a K between the last bundle's batches and its recent certificates. The audit then called the history forged.

**Cause.** Both checks compared K only with the last certificate.

**Fix.** The directory refuses such a K with the usable ranges, and `Extent.CheckRequest` requires K of every source.

**Test.** `audit.TestDirectoryOfBundles/CheckpointInGapIsRefused`.
