# `import` and `check` ignored `member.set`

Found by a model testing the operator's tools.

- **Symptom.** A restored member imported from an honest observer and a holder of retired keys. If the latter was faster, `import` stored its history, called the honest source invalid and exited 0. `check` passed, and `run` exited 2.
- **Cause.** Only a node's or signer's start read `member.set`, and the first valid handover prevailed among sources.
- **Fix.** Both commands read the file. `import` treats a missing pinned handover as a lost one: it stages each source's handovers, and trusts only a chain that reaches it. If two usable chains conflict, it stores nothing and exits 1. `check` fails on a contradicting handover, and warns of a missing one.
- **Tests.** `observer.ImportStoresOnlyHandoversThatReachPinnedOne`, `observer.ImportRefusesStoredHandoverThatDiffersFromPinnedOne`, `observer.ImportStoresNothingIfUnpinnedHandoversConflict`, `node.CheckComparesHandoversWithSetNumberFile`.
- **Cost.** New handovers are verified once for each source. Sources that all end before the pinned handover supply nothing. Without a current `member.set`, a forging source blocks the import until it is omitted.
