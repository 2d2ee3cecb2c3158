# A forged handover passed `verify --checkpoint`

Found by a model testing the audit tools.

- **Symptom.** Both verifiers exited 0 for an honest receipt whose file also had a handover to another member set.
- **Cause.** An unlinked handover was compared only with linked headers, not with the member sets that the checkpoint names.
- **Fix.** It is refused if it gives one of those sets another successor. One that names the authentic successor in another header still gets no verdict, unless a linked header contradicts it.
- **Tests.** `TestVerifiersReportWhatHandoversImply`.
- **Cost.** None.
