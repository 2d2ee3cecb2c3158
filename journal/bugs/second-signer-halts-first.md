# A second signer halted the one that was voting

Found by a model testing the remote signer. If both were past their horizons when they met, either halted.

**Cause.** Among voting processes the lower id goes on, and ids were random.

**Fix.** A signer without a horizon draws its id at each lease, with its clock in the high bits. So the one that began its recovery later halts, also after a pause.

**What remains.** A second signer whose node took its lease first, but reached no peer, still has precedence. So does one with a slow clock.
The time of the first vote cannot be the id, because the node already filters probe answers by the id in its grant.
Answering "not voting" until the first vote (reasoned, not built) would let two signers go on more often, because only a recovering one probes.

**Tests.** `guard.SignerThatRecoveredLaterHalts`, `ResumedSignerYieldsToItsReplacement`, `KnownIssueSecondSignerHaltsVotingSigner`.

**Cost.** None.

**Later.** [Log nonces](../decisions/log-nonces.md) now cover this case.
