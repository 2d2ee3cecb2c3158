# A forged handover replaced a lost one

Found by a model testing the clients and observers.

- Symptom: after damage to `handovers.log`, an observer stored a forged batch and halted.
- Cause: it trusted handovers from retired keys that its archive contradicted.
- Fix: while a handover is lost, a page is refused if the archive holds another header of a handover's batch, or the page passes the latest stored batch without reaching its member set.
- Test: `TestForgedHandoverDoesNotReplaceLostOne`.
- Cost and limits: one archive read for each refetched handover. A handover at a pruned or missing batch cannot be compared.
