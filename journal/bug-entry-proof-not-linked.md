# An authentic entry proof failed the checkpoint procedure

Found by a model testing the verifiers.

**Symptom.** After some void batches, a bundle of the proof's `batch` did not reach its certificate, and both verifiers refused it. Nothing named the batch to export.

**Fix.** `verify --json` prints `certificate_batch` for every document, and the procedure exports that batch.

**Rejected.** A field in the proof itself: released verifiers refuse unknown keys, so they would refuse every new proof.

**Test.** `cli.TestVerifyNamesBatchOfCertificate`.
