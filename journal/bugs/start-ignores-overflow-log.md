# A member certified the batches of its overflow log again

Found by a model testing the overflow log.

- **Symptom.** A member held batches only in `overflow.log`. The others were restored, imported from it and ran `recover`. It certified those batches again, and then erased the first certificates.
- **Cause.** Only `export` read the log, and the node emptied it once the archive had any certificate for each of its batches.
- **Fix.** A start restores the log's handovers and certificates, and the node signs nothing until its head has reached the highest.
  It writes each to the archive before it empties the log, which reports a differing one as a fork. `check` warns of a log that is not empty.
- **Tests.** `signer/remote.StartRestoresOverflowLogWithoutPeers`, `node.StartRestoresHandoverFromOverflowLog`, `node.ConflictingOverflowCertificateIsReportedAsFork`.
- **Cost.** A start reads 2 MiB more. If downtime has left a gap in the log, the node may wait for a peer that has those batches.
