# The documented check of a seal accepted a receipt

Found by a model testing the verifiers.

**Symptom.** A batch ended void. Its leader stamped the batch's file and presented the receipt as `seal.json`. `verify --file batch.csv seal.json` exited with 0, also with the void seal in the same file.

**Cause.** `--file` accepted any document with that digest, and the command cannot know from a file's name what its caller expects.

**Fix.** Both verifiers take `--type` and `--batch`, and every documented check uses them. A file that has a seal or an entry proof must match by such a document, even without the flag.

The first fix expected the type of the file's first such document, and so refused a genuine entry proof that followed a seal. A model testing the upgrade found that; `cli.TestOriginalMatchesSealOrEntryProofInEitherOrder` and its TypeScript counterpart show it.

**Rejected.** Refusing receipts without `--type`: it breaks every stored script that checks a stamp, which was right.

**Test.** `cli.TestVerifiersGiveExpectedVerdicts`, on both verifiers.
