# Backups lacked the proof against a reinstated member

Found by a model testing the operator's commands and observers.

**Symptom.** `import` and a new observer reported completeness, but their export failed.

**Cause.** Both copied only the list of accused members, and neither compared proofs with convictions.

**Fix.** They count missing proofs by the rule of `export`, and read them from a source's bundle of one batch. The first attempt skipped that bundle's certificates, and so failed its check of the record order.

**Test.** `observer.BackupNeedsProofAgainstReinstatedMember`.

**Cost.** While a proof is missing, each source sends all its handovers again, in the end once a minute.
