# verify did not mention a missing last handover

Found by a model testing the clients and observers.

- Symptom: `verify --bundle` accepted a bundle without its last handover silently.
- Cause: only `audit` printed that fact.
- Fix: it first warned on standard error, and now [refuses the bundle as incomplete](bundle-without-last-handover.md).
- Test: `TestAuditReportsMissingLastHandover`.
- Cost and limits: such a bundle needs `--handovers`.
