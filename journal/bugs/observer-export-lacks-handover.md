# An observer's bundle lacked its last handover

Found by a model testing the audit tools.

- **Symptom.** `export` from a healthy observer failed after 7 of 16 handovers, and `audit` refused such bundles that an earlier release had accepted.
- **Cause.** An observer publishes the last certificate of a member set before it has the handover. A new audit rule against hidden member changes refused the whole bundle.
- **Fix.** The API waits for that handover. A bundle whose last certificate lacks its handover gets its whole report, and [passes once that is supplied](bundle-without-last-handover.md). `export` still writes no such bundle.
  Fetching the handover before publishing was rejected, because it delays every subscriber.
- **Tests.** `TestExportWaitsForHandoverOfLatestBatch`, `TestAuditReportsMissingLastHandover`, `TestAuditRefusesMissingHandoverBeforeLastCertificate`.
- **Cost.** Such an export waits up to 2 s.
