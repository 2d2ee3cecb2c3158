# The procedure for a lost quorum voided a final seal

Found by a model following the manual.

**Symptom.** The firms were told to declare the last `seal_lag` batches void. In format version 2 the last header can already record the seal of its parent.

**Fix.** The procedure voids only what the final audit lists as `open`. No other page derives an outcome from `seal_lag`.

**Test.** `cli.TestLostQuorumProcedureVoidsOnlyOpenBatches`.
