# An outdated record, or an abandoned move, stalls a bare quorum

Found by a model testing restarts. The abandoned move was a known price of [log nonces](../decisions/log-nonces.md).

**How it showed.** A connected bare quorum with intact logs certified nothing. In one case a member had been down during another's reboot, and the latter had since restarted.
In the other, a member had started on a second machine, got too few replies, and returned to the first.

**Cause.** Every request ended a record of another nonce, whether or not its sender could ever sign, and a log knew only its latest nonce.

**Fix.** A process first sends queries, which change only empty records, and fences only once `q` others have replied without confirming it.
The vote log, now version 3, lists its latest nonces, and a witnessed floor adopts them as matches. A fencing request stores the nonce plus 1, which no disk holds until that floor.

**Rejected.** Letting previous nonces match without the increment forks with no liar: a copy of the disk accepts the nonce that the returning first machine fences with.
A witness's round must come from its fencing reply, because another machine can have voted since the query.

**Tests.** `sim.RecordFromBeforeRebootsConfirmsLog`, `sim.BareQuorumResumesAfterPauseAndRestart`, `signer.NoCopyOfDiskAcceptsFencingNonce`, `restart.ModelConfirmsOnlyCompleteLogAcrossMemberChanges`.

**Cost.** A reboot takes one more round trip. The first vote with a new marker writes the superblocks once.

**Two simulated figures depended on their seed.** The larger requests change the timing of every run's start. With seed 1, lying collectors then caused direct votes in one slot,
and a packet cap at half the need left 69% instead of 70%. Before the change, 1 of 12 seeds had such direct votes and the shares were 85 to 102%; after it, 1 of 12 and 69 to 105%.
Both are now known issues with a test. The direct votes follow a liar's certificate that reaches the only honest collector of a group before its sum is complete; the lower share is not traced. The one seed of a known late resumption no longer reproduces it.
