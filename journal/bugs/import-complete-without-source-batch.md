# `import` succeeded although a source served no batch

Found by a model testing the operator's commands.

**Symptom.** It printed "complete up to batch 75" while a source with a damaged `handovers.log` held 116. A source that failed once beside a lagging one had the same effect.

**Cause.** A status with batch 0 counted as a success, a failed status request was not repeated, and one answering source sufficed.

**Fix.** Each source is asked up to three times. `import` copies what the others have, and exits with 1 if one has served neither a batch nor an invalid answer.

**Test.** `observer.ImportNeedsBatchFromEverySource`.

**Cost.** An unreachable source must be left out for exit status 0.
