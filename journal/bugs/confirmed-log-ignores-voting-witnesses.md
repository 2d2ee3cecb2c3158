# A confirmed log never learned that its witnesses had resumed voting

Found by a model that ran 10,000 scenarios of `TestMoveSeeds` at 4765d6ae. It has been shown only in the simulator.

**How it showed.** In seed 2045566, a member had returned to its former machine, and was then paused with eight others. It reported `vote_log_lost` until the run ended, although eight honest peers voted and answered each request.

**Cause.** A reply showed a vote of its other machine, so it could take a horizon only from `q` members that were past their own. Its fencing requests reached them before they were, and then matches confirmed its log.
A confirmed log sends only queries. The reply to a query never replaced what a witness had stated, because another machine can sign between the two, so those members never counted as voting.

**Fix.** For a confirmed log without an accepted risk, the reply to a query updates the witness's round and whether it votes. Such a log already took its horizon from queries alone, if the matches came before any fencing request.
The witness's ballot, its rivals' rounds and the round from which it counts as a witness are unchanged.

**Test.** `QueryShowsThatWitnessVotesOnlyToConfirmedLog` in `internal/restart` fails without the fix. The seed passes at 4765d6ae with the fix alone. Later commits have changed its schedule.
