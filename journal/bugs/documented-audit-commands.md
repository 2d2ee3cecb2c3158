# Documented audit commands refused honest input

Found by a model testing the audit tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A receipt saved with `--with-handovers` failed `verify --checkpoint --bundle`. | Each handover had to be linked, and a bundle of one batch links none. | Handovers that the checkpoint does not contradict get no verdict if their file has a linked document. |
| `export --checkpoint-batch` failed once a later batch existed. | The default range ended at the latest batch. | It ends at the checkpoint's. |

- **Rejected.** Calling those handovers valid. The checkpoint authenticates their member sets, but not their batches and times.
- **Tests.** `TestVerifiersGiveExpectedVerdictsOnHandovers`, `TestDefaultRangeEndsAtCheckpointBatch`.
- **Cost.** None.
