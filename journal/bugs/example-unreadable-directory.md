# The examples exited if they could not list the directory of the entries

Found by a model testing the examples.

- **Symptom.** With a directory of mode 0711, both exited at their first win.
- **Cause.** Syncing a directory needs read permission, and every error was fatal.
- **Fix.** They still sync the file, and skip only a directory that denies access. If a power loss then removes the file, the comparison with the ledger stops the application.
- **Tests.** `TestReadEntriesInUnreadableDirectory`, and `ledger.test.ts`.
- **Cost.** The file's creator must sync such a directory.
