# A joiner's signer that restarts at its handover stalls a bare quorum

Fixed by [log nonces](../decisions/log-nonces.md). Found by a model testing member changes. One of four members was stopped, and the joiner's signer restarted at the handover, on the same boot and with an intact disk.
The joiner reported `vote_log_unconfirmed`, and no batch followed until the stopped member returned (2 of 2 runs). A signer outage from 3 s before the handover until 3 s after it also stalled (1 of 1).
Commit 4b3e426 resumed within 3 s of the signer's return in both cases. Without the restart, batches continue.

**Cause.** The signer opens its vote log only at the handover, so the log is unconfirmed. `countRequiredReports` needs [one report less](unconfirmed-joiner-stops-network.md)
only if the signer started over twice the time bound before the handover. Otherwise it needs a full quorum of other members, which a bare quorum lacks.

**No fix was attempted.** The rule protects against a [restored signer](signer-horizon.md), and no time was left to test a change of it.

**A less strict test.** Commit 1f3725f made `joinWithRemoteSigner` in `internal/cli` wait for the joiner's vote before it stops a member. That avoids this stall, and is less strict.

**Early status.** A joiner reports `voting` 20 to 60 ms before its signer has witnesses.

**Test.** `guard.KnownIssueJoiningSignerRestartStallsBareQuorum`.
