# A bundle without its last handover hid a removal

Found by a model testing the audit tools.

- **Symptom.** A bundle that was cut at a handover's header, without that handover's record, passed with "member changes 0".
- **Cause.** Only a later header needed the record. Both verifiers had the fault.
- **Fix.** A reported header that retires its set needs its handover. If only the last certificate lacks it, the bundle is incomplete: `audit` writes the whole report and exits 1,
  and `verify --bundle`, the second verifier and the page refuse it. It passes once the caller supplies that handover, which must have the bundle's last header. `audit` gained `--handovers` for that.
- **Failed attempts.** The first called such a bundle invalid and gave no report, but observers of commit 4b3e426 had honestly written some. The second passed it with a note, so a script that reads the exit status missed the removal.
  No rule can separate the two cases, because their bytes are equal.
- **Rejected.** Requiring it after `last_batch` too. It hides no reported change there, and a node that has lost the next set could export none of its last batches.
- **Tests.** The cases with `no-handover.bundle` of `TestVerifiersGiveExpectedVerdictsOnHandovers`, `TestAuditReportsMissingLastHandover`, `TestAuditCompletesBundleWithSuppliedHandover`, and one in `web/test/files.test.ts`.
- **Cost.** The holder of such a bundle needs the handover for exit status 0.
