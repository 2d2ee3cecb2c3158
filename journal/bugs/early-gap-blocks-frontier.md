# An early gap leaves imported batches unprovable

Found by a model testing `import`.

- **Symptom.** The source lacked one of the first 42 retained batches. The import reported that one, but later batches had no history path either.
- **Cause.** The only request for the frontier at the start of retention needs all 42.
- **Fix.** The request covers the first 42 consecutive batches that the import has stored.
- **Test.** `observer.ImportRestoresFrontierDespiteEarlyGap`.
- **Cost.** None.
