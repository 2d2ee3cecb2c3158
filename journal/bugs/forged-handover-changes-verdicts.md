# A forged handover discredited authentic files

Found by a model testing the audit tools.

- **Symptom.** A rehearsal's receipt with its handovers was valid, and the real certificate beside it was refused, even with its own hash as the checkpoint.
- **Cause.** Each document added its handovers to one shared store before anything compared them. The second verifier and the status page did the same, and the page kept the store.
- **Fix.** Documents no longer change the trusted store. Their handovers form branches, and end no term until the documents are compared. A checkpoint then decides by links alone.
  Without one, disputed handovers are refused, with the documents that depend on them.
- **Related.** A forged handover after the checkpoint could add "reinstated since" to linked evidence. Evidence is now verified with only the member sets that the checkpoint names.
- **Rejected.** One store for each file: `verify handovers.json receipt.json` must keep working.
- **Test.** `TestVerifiersGiveExpectedVerdictsOnHandovers`, for both verifiers and both orders.
- **Cost.** Each document is parsed once more.
