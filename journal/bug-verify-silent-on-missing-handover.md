# verify did not mention a missing last handover

Found by a model testing the clients and observers.

- Symptom: `verify --bundle` accepted a bundle without its last handover silently.
- Cause: only `audit` printed that fact.
- Fix: it warns on standard error.
- Test: `TestAuditReportsMissingLastHandover`.
- Cost and limits: the bundle is not refused, because honest observers have written identical ones.
