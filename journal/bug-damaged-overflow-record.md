# A damaged overflow record hides the later ones

Found by a model testing the overflow log.

- **Symptom.** After one flipped bit, `export --data-dir` exited 0 with 177 of 221 batches.
- **Cause.** The first invalid record ends the log, as a torn write does.
- **Open.** No fix was attempted. `TestKnownIssueDamagedOverflowRecordHidesLaterOnes` shows it.
