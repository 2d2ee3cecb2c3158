# Restored members that prune could not prove their batches

Found by a model testing recent fixes.

- **Symptom.** After an `import` that exited 0 at every member, none could link an early retained batch to a checkpoint.
- **Cause.** `import` fetched the [frontier](restore-lacks-frontier.md) before the latest batches, but not the one at the start of retention.
- **Fix.** `import` and observers fetch that one too, from the same kind of bundle.
- **Test.** `observer.ImportRestoresFrontierAtStartOfRetention`.
- **Cost.** One more short bundle from each source, while that frontier is missing.
