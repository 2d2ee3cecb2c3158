# A restart soon after `recover` stalled the network again

Found by a model testing restarts. The node reported its intact log as lost.

**Cause.** Its stored certificates held votes from before the loss. The accepted risk had ended with its first prepare vote, so they counted as evidence of a rollback.

**Fix.** The log accounts for every round before that vote. It signs nothing new there, and a rollback still shows in later rounds.

**Test.** `signer.RecoveredLogAccountsForVotesThatItLost`.

**Cost.** None.
