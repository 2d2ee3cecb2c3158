# A vote that only a redundant certificate held was no evidence

**Found** by a model reading the evidence code. A node that had one certificate of a round dropped a second one unread, although that named a further signer.

**Cause.** Certificates reached the evidence machine only from the engine, which verifies only those that advance it.

**Fix.** The machine takes every certificate in a `Certificate` or `Chain` message. It drops one whose signers the verified ones cover, and holds the others unverified, in a queue for each sender.
One is checked only if it conflicts with a statement or claim, or must be announced. They are stored in the log of received statements, which is never synced.

| Rejected | Why |
| --- | --- |
| Verify each copy with a further signer | Collectors in different regions form different sums, so healthy rounds would pay. |
| Store it as an ordinary record | That series is synced, and is empty in a healthy cluster. |
| Move a verified copy to the sums of late votes | A liar could add its vote to old certificates, and flush that shared queue. |
| Announce it unverified, like a vote | One forged bitmap would make every peer answer with its own certificate. |

The check of a conflicting pair has no quota, because it convicts a member or exposes an offender. That fails for a valid certificate and an offender's forged vote, so there the vote goes first, at the offender's expense.

**Tests.** `evidence.FurtherSignerOfRedundantCertificateIsProved`, `RedundantCertificatesOfHealthyRoundsCostNoCheckFrameOrRecord`, `CertificateFloodIsBoundedAndDisplacesNoOtherSender`,
`node.CertificateReachesEvidenceAndStartsAPassOnlyInAFlood`.

**Cost.** A comparison of bitmaps for each certificate. Where collectors form different sums, up to 8,192 copies, computed as 5 MB of memory and 3 MB of unsynced disk.
