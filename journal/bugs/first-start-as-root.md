# A first start as root locked the service user out

Found by a model testing first starts. After `run` as root, even a failed one, the start as the directory's owner exited 2 with `votes.log.lock: permission denied`.

**Cause.** Root had created the lock files, the archive and four other files.

**Fix.** Until a start has created a lock file, `run` and `signer` refuse root if `data_dir` belongs to another user, as `import` does.

**Limit.** It allowed later starts as root; see [the next fix](later-start-as-root.md).

**Test.** `cli.FirstStartAsRootCreatesNothingInDirectoryOfAnotherUser`.

**Cost.** A new service that runs as root must own `data_dir`.
