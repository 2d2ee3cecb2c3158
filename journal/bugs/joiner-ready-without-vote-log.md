# A joiner that could not start signed its readiness

**Found** by a model testing admissions. Its vote log was of a test network. It passed `check`, exited once its set was named, and the network stopped at the handover.

**Cause.** A waiting node opened its vote log only after its admission, and `check` skipped it.

**Fix.** The node checks the log's network and opens both files before it waits. `check` reports a log of another network.

**Test.** `node.JoinerWithUnusableVoteLogDoesNotWait`, `node.JoinedMemberRefusesGenesisOfAnotherNetwork`.

**Cost.** None.
