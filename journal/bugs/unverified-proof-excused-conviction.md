# An unverified proof excused a missing one

Found by a model testing the clients and observers.

- Symptom: `evidence --checkpoint-file` exited 0 without a proof.
- Cause: it believed a node's claim that the proof preceded the checkpoint.
- Fix: only the checkpoint's header excuses a conviction.
- Test: `TestConvictionAfterCheckpointWithEarlierProof`.
- Cost and limits: a true earlier proof of a later conviction needs a run without the file.
