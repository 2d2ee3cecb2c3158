# An authentic entry proof failed the checkpoint procedure

Found by a model testing the verifiers.

**Symptom.** After some void batches, a bundle of the proof's `batch` did not reach its certificate, and both verifiers refused it. Nothing named the batch to export.

**Fix.** `verify --json` prints `certificate_batch` for every document, and the procedure exported that batch. That left a program that follows the released procedure failing, so a node's export now also continues to the first seal that a proof of its last batch needs. It searches only in a network with gateways, and 1,200 batches: with 7,200 at first, a model testing it got a bundle of one batch that exceeded the status page's 1 MiB. A data directory or bundle has no genesis, and so needs `certificate_batch`.

**Rejected.** A field in the proof itself: released verifiers refuse unknown keys, so they would refuse every new proof.

**Test.** `cli.TestVerifyNamesBatchOfCertificate`, `audit.TestBundleOfBatchReachesCertificateOfItsEntryProofs`.
