# The second verifier lost its warning about retired keys

Found by a model testing the audit tools.

- **Symptom.** Evidence that retired keys had signed, verified beside the handovers, accused an honest member without the warning.
- **Cause.** Documents are first verified with open terms, and the summary read the retirement from that member set.
- **Fix.** The summary is built from the branches with their retirements, or from the sets that the checkpoint names.
- **Tests.** `TestVerifiersReportWhatHandoversImply`, with `-second-verifier`.
- **Cost.** None.
