# `verify` panicked on a checkpoint file with a bundle

Found by a model testing the audit tools.

- **Symptom.** A nil pointer dereference on honest files. The second verifier refused them.
- **Cause.** The audit assumed that its store starts with the genesis set.
- **Fix.** Both pass over the handovers and evidence that precede the checkpoint file's set. The bundle's handover to that set must be the file's.
- **Rejected.** Refusing the two flags together, which are both documented.
- **Test.** The cases with `--checkpoint-file` of `TestVerifiersGiveExpectedVerdictsOnHandovers`.
- **Cost.** None.
