# A node did not start on a full btrfs volume

Found by a model testing the storage.

- **Symptom.** The start exited with status 2 and `repair vote log: no space left on device`.
- **Cause.** Each start writes the vote log's last blocks again, and on btrfs an overwrite needs space.
- **Fix.** The signer opens, reports a full disk, and repeats the whole repair before its first signature or horizon. Skipping the repair would sign on records that may not be durable.
- **Tests.** `signer.OpenOnFullDiskDefersRepairUntilFirstSignature`, `signer.OpenOnFullDiskRevokesRiskOfUnconfirmedLog`.
- **Cost.** About 3 MiB of memory until the disk has space.
