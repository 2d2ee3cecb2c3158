# `recover` beside a running machine contradicts its votes

Narrowed. Found by a model testing reserved rounds, and reproduced in the simulator without any liar.

**How it showed.** A partition left the first machine with `n - q` members, so it noticed no silence. A second machine ran `recover` with the other `q - 1`.

- The second committed in a round that was still reserved for the first, which then timed out in that round and skipped it.
- The second was cut off after its replies, and skipped a round in which the first committed.

**Cause.** An accepted risk replaced the last witness, but also the wait for the rivals' rounds, and it allowed skip votes in any round.

**Fix.** The node now needs `q - 1` witnesses, not just replies, and its horizon includes the rounds that they report. It requests no higher ballot after that.
Those witnesses and the `q - 1` members that reserve a round for the first machine have `2q - n - 1` in common, so one is honest while fewer lie. The member itself counts among the `f`.

A bare quorum can end the rivals' rounds only with this member's skip votes, because abstentions need `q + 1`. So in those rounds, and in unreserved ones, it abstains at once, and skips only after `q - 1` others have skipped or abstained.
They send it their votes. With a remote signer the node applies these rules; the signer trusts its node's horizon after `recover`, as before.

The first form of this fix still counted a witness of an earlier, lower ballot, and adopted the higher one when that member accepted it. A model testing it on real processes had the first machine raise its ballot in between.
The node now keeps one ballot until a member reports a rival's that is as high, and then needs all its witnesses again (`consensus.RecoverNeedsWitnessesOfItsHighestBallot`). The model had assumed one ballot for each log.

That model also read that the node of a remote signer dropped the rivals' rounds with its first prepare vote, and could then seal a batch from them. It now keeps them (`restart.SignerWindowKeepsRivalHorizonOfNode`).

**What remains.** The first machine may hold a prepare certificate that the `q - 1` others lack, and commit. Their replies and votes are the same if it died without that certificate, and then the stall must end, so no rule avoids that skip vote.
With `2q - n - 1` liars, the two machines can also share any round.

**Tests.** `sim.RecoveredMachineWaitsForRoundsOfFirst` and `sim.RecoveredMachineSkipsOnlyAfterOthers`, each with a mutation. `restart.ModelReservesNoRoundForTwoLogs` now includes a log with an accepted risk, and finds a shared round with one more liar.
`sim.KnownIssueRecoverSkipsRoundThatFirstMachineCommitted` shows the rest.

**Cost.** Each reserved round ends by a timeout. In the simulator, a bare quorum has its next batch 2.8 s after `recover` with 4 members, 3.9 s with 31 and 43 s with 300.
Ending those rounds without timeouts would let any liar spoil as many with one fencing request.
