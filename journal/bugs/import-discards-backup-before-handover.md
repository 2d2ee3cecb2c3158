# `import` restored nothing of a backup that ended before a handover

Found by a model testing the operator's commands.

**Symptom.** After a parameter change, 0 of 200 batches were imported.

**Cause.** The protection against retired keys required a hash link for every retired member set, even if no key had changed.

**Fix.** A certificate is also authentic if its signers that still have their keys share more than f members with every quorum of its set. With only more than f such signers, its parent is authentic: an honest member may have voted for a header that was then skipped.

**Test.** `observer.ImportRestoresBackupThatEndsBeforeHandover`.

**Cost.** Batches with at most f such signers still need a link.
