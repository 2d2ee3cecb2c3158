# A damaged file made an observer accuse nobody

Found by a model testing observers.

**Symptom.** After damage to `handovers.log` its list was empty for up to ten minutes. With damaged `proofs`, neither it nor `import` started.

**Cause.** The accused members were not derived again when a handover arrived, and damage to `proofs` was fatal.

**Fix.** Each new handover and conviction derives them. Damaged proofs are replaced and fetched again.

**Test.** `observer.ObserverAccusesAgainAfterDamage`, `observer.BackupNeedsProofAgainstReinstatedMember`.

**Cost.** None.
