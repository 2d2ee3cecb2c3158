# `recover` succeeded, and the stall went on

Found by two models, testing storage and the operator's procedures.

**Symptom.** A member with a lost vote log got a horizon, and the quorum was lost before rounds passed it. `recover` exited with 0, but the member signed nothing.

**Cause.** The horizon was logged as the floor, and `checkEntry` refused every statement up to it, including the skip votes without which no round could pass it.

**Fix.** While the risk is accepted, the signer admits skip votes up to the floor, with all its other checks.

**Rejected.** Lowering the floor in `AcceptRisk`: it also covers lost prepare votes and seals, which a stall does not need.

**Test.** `signer.AcceptedRiskAllowsOnlySkipVotesUpToFloor`.

**Cost.** None beyond the risk that `recover` states: such a skip vote can contradict a lost commit vote.
