# A later start as root locked the service user out

Found by a model testing upgrades. One start as root created `overflow.log`, and the service user's next start exited 2 with `permission denied`. So it did after `recover` or `observe` as root, and after `run` as root without `data_dir`.

**Cause.** Any lock file disabled [the check of the first start](first-start-as-root.md), and the other commands had none.

**Fix.** `run`, `signer`, `recover` and `import` refuse root if the vote log's lock file, or without one `data_dir`, belongs to another user. `observe` applies the same check to its archive. A service that has always run as root owns those files.

**Test.** `cli.RootCreatesNothingAfterStartOfAnotherUser`.

**Cost.** A service that runs as root on files that were created by or given to another user needs `chown -R root`. Root cannot start a new observer in another user's directory.
