# Retired keys halted an observer with a damaged `handovers.log`

Found by a model testing the operator's commands.

**Symptom.** While its honest source was down, another history of set 0 halted it permanently.

**Cause.** Set 0 counted as the latest, although the archive held batches of set 1.

**Fix.** While a handover for the latest header on disk is missing, only linked certificates are stored, and no fork or new proof is recorded.

**Test.** `observer.RetiredKeysDoNotHaltAfterLostHandover`.

**Cost.** A real fork is detected only once a source has supplied the handover.
