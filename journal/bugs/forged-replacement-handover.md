# A forged handover replaced a lost one

Found by a model testing the clients and observers.

- Symptom: after damage to `handovers.log`, an observer stored a forged batch and halted.
- Cause: it trusted handovers from retired keys that its archive contradicted.
- Fix: while a handover is lost, each source's handovers go to a copy of the trust store. They are trusted only once they lead to the latest stored header and admit it. One is refused if the stored header of its batch or the next contradicts it.
- First attempt: it compared each page with the archive and stored it at once. A forged handover at a missing batch passed and stopped the observer for good, also if its latest batch was the lost handover.
- Tests: `TestForgedHandoverDoesNotReplaceLostOne`, `TestForgedHandoverAtMissingBatchIsRefused`, `TestForgedHandoverIsRefusedIfLatestBatchIsLostHandover`, `TestStoredChildRefutesTwinHandover`. `TestLostHandoversAreRefetchedAcrossPages` guards the honest case.
- Cost: each source's copy of the lost handovers is verified separately, and an interrupted refetch starts again.
- Open: a member set's hash does not cover the header that named it. A forged handover to the authentic set passes if the archive lacks its batch and the next, as it does on a new observer, and the authentic batches then look like a fork. [Stored hashes](twin-handover-in-gap.md) now refute it.
- Rejected: requiring a history proof of each such handover. Honest sources that have pruned the batch have none, so plain damage would stop an observer or a restore for good.
- Rejected (reasoned, not built): deleting the twin once the authentic child arrives, instead of halting. The observer may have served the twin by then, and a real fork of rotated culprits looks the same, so it could silently serve two leaders for one batch.
