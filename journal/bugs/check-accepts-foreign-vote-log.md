# `check` passed a vote log that `run` refuses

Found by a model testing the operator's commands.

- **Symptom.** With `vote_log_file` set to a file of another kind, `check` warned of truncation and exited 0.
- **Cause.** Only opening the log tested the kind of file.
- **Fix.** `check` applies the same test to both copies first.
- **Tests.** `TestCheckRefusesVoteLogOfAnotherKind`.
- **Cost.** None.
