# An audit called forged facts authenticated

Found by a model testing the audit tools.

- **Symptom.** Retired keys continued the chain after the pinned batch and convicted an honest member. The report said "authenticated by the checkpoint". The CSV report never mentioned the checkpoint.
- **Cause.** One line described the whole report, from the batch range alone. Convictions come from every header and handover of the bundle.
- **Fix.** Each fact has `authenticated_by`, the weakest source of its parts, and all three formats print it.
- **Related.** A member set's hash does not cover the header that named it. Retired keys can therefore replace a handover outside the exported batches, and hide a conviction that it ended.
  The report now lists each such handover. They cannot invent a reinstatement before the checkpoint, because each set's hash covers its predecessor's.
- **Rejected.** Omitting facts after the checkpoint hides real convictions from the auditor with a slightly old hash. A history proof for each handover needs a new bundle format, and the whole archive.
- **Test.** `TestEveryFormatMarksFactsThatCheckpointDoesNotAuthenticate`.
- **Cost.** One more CSV column and kind of row.
