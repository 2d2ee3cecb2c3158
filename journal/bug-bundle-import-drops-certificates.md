# `import --bundle` dropped certificates and proofs that it had verified

Found by a model testing the restore procedures.

**Symptom.** A network that was restored from bundles certified its last batches again, which voided a final seal and replaced the checkpoint's header. With a backup newer than the bundle, no proof was stored.

**Cause.** The import kept only the reported batches, although the following ones record their seals. And `addProof` dropped every proof while `member.set` named a later set, to keep expired keys from accusing.

**Fix.** Every certificate up to the checkpoint is stored, also after a gap, so that no node continues below it. A proof is stored without the latest handover if a stored header convicts its accused.

**Certificates after the checkpoint** are stored under the rule of an import from nodes: only if no later member set is known. The first attempt refused them with exit status 1,
because retired keys could append them to a genuine bundle. But most exports end up to 8 batches after their checkpoint, so that failed the documented restore.
A backup with an outdated `member.set` is exposed to such keys here as it is at its start.

**Tests.** `observer.TestBundleImportKeepsEveryAuthenticCertificate`, `TestBundleImportKeepsProofOfConvictionBeforeBackup`.

**Cost.** A bundle with a distant checkpoint leaves a gap, so its import exits with 1.
