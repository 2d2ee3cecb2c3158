# A compromised node gives its signer a ballot of an earlier member set

Found by a model reading [the order of ballots](ballot-of-next-set-is-lower.md). Shown with two guards in a unit test, and by the model of reservations. No run on real processes has shown it.

**How it showed.** Three of four members were replaced. The member's two signers then both signed in one round, although no peer lied.

**Cause.** Only the requester made the ballots of a later member set higher. A remote signer's node chooses the ballot, and the signer took any that `q` witnesses had accepted.
Joiners hold no earlier ballot, so they accepted one below that of the first signer, and then reserved the same rounds for both. With `f` liars, a replacement of two members suffices.

**Fix.** A log takes from its witnesses only a ballot of their member set. With a lower one no reservation counts, and it recovers again.

**Tests.** `guard.SignerTakesNoBallotOfEarlierSet`. `restart.ModelReservesNoRoundForTwoLogs` now also searches the rounds after a handover, with one log that has carried a ballot which no honest peer knows. It found the shared round before the fix.
The guard's fixture now gives its witnesses a ballot of their set instead of 1.

**Cost.** None for an honest node, whose requests already have such a ballot.
