# `prove` refused real conflicts

Found by a model testing the audit tools.

- **Symptom.** Two conflicting handovers gave no proof, and neither did files saved with `--with-handovers`.
- **Cause.** The first handover entered the store, which then refused the second for the conflict that was to be proved. A file was read as one document.
- **Fix.** `prove` reads each file's documents, and verifies them in branches, which may also contradict `--handovers`.
- **Test.** `TestProveAcceptsFilesWithConflictingHandovers`.
- **Cost.** None.
