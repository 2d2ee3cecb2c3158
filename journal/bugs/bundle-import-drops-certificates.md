# `import --bundle` dropped certificates and proofs that it had verified

Found by a model testing the restore procedures.

**Symptom.** A network that was restored from bundles certified its last batches again, which voided a final seal and replaced the checkpoint's header. With a backup newer than the bundle, no proof was stored.

**Cause.** The import kept only the reported batches, although the following ones record their seals. And `addProof` dropped every proof while `member.set` named a later set, to keep expired keys from accusing.

**Fix.** Every certificate up to the checkpoint is stored, also after a gap, so that no node continues below it. A proof is stored without the latest handover if a stored header convicts its accused.

**Certificates after the checkpoint** took three attempts.

1. Refusing them with exit status 1, because retired keys could append them to a genuine bundle. Most exports end up to 8 batches after their checkpoint, so that failed the documented restore.
2. Storing them unless a later member set is known. A model testing the fix found that this dropped the very handover that `member.set` pins, and that any old bundle was open to leaked keys.
3. Storing them only if the bundle reaches the latest known set and is under a day old, the time for which retired keys count anyway. An older one gets the refusal of attempt 1.

A quorum of keys that retires and leaks within that day can still append batches for a node with an outdated `member.set`, as it can mislead that node's start.

That refusal is listed as `observer.KnownIssueOldBundleImportFailsAfterCheckpoint`. An authentic old bundle and one that leaked keys have extended differ only in a hash that the operator has not supplied.

**Tests.** `observer.TestBundleImportKeepsEveryAuthenticCertificate`, `TestBundleImportKeepsProofOfConvictionBeforeBackup`.

**Cost.** A bundle with a distant checkpoint leaves a gap, so its import exits with 1.
