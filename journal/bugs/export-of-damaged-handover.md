# `export --data-dir` wrote a damaged handover

Found by a model testing damaged files.

- **Symptom.** After one flipped bit in any record of `handovers.log`, `export --data-dir` usually exited 0, and `audit` refused the bundle.
- **Cause.** The log has no checksum, and an export has no genesis to verify a record that still decodes.
- **Fix.** The writer keeps each verified record's checksum in `handovers.crc`. An export stops before the first record that differs, and takes `handovers.last` if that matches. It exits 1 if the bundle needs a handover that it then lacks.
- **Rejected.** Comparing the log with `handovers.last`. That covers only a node's last record, and cannot tell which copy is damaged.
- **Limit.** The file is not synced. Records that it does not cover, as in a directory that only an earlier release has opened, are exported unchecked.
- **Tests.** `cli.ExportNeverWritesDamagedHandover`, `handoverlog.ReadIntactHandoversEndsBeforeAnyDamagedByte`, `handoverlog.StartKeepsChecksumOfDamagedRecord`.
- **Cost.** One write for each handover, of four bytes for each stored one.
