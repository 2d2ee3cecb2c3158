# `export --data-dir` ignored a recorded fork

Found by a model reading the code.

**Symptom.** It wrote one branch and exited with 0, whereas the API refuses.

**Cause.** It read only the proofs of the findings.

**Fix.** It exits with 1, unless `--checkpoint-batch` asks for the stored branch.

**Test.** `cli.CommandsOnStoredHistory`.

**Cost.** None.
