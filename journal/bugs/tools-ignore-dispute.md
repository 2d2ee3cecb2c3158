# `export --data-dir` and `check` ignored disputed handovers

Found by a model reading the code, and reproduced with the tests below.

- **Symptom.** A node that served no certificates because of `history_disputed` exported them once it was stopped, and `check` reported its history as sound.
- **Cause.** Only the running node read `handovers.disputed`.
- **Fix.** The export needs `--checkpoint-batch`, as after a fork. `check` warns; it does not fail, because only a running node can resolve a dispute.
- **Tests.** `cli.CommandsOnStoredHistory` and `node.CheckWarnsOfDisputedHandovers` fail without the fix.
