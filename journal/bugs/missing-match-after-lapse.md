# A member without reservations recovers, and then lacks a match (open)

Found by a model that ran 10,000 scenarios of `TestHandoverSeeds` at 4765d6ae. It has been shown only in the simulator.

**How it showed.** In seed 2027094, the 20 honest members of 29 were a bare quorum. Member 14 had not been restarted or paused, but reported `vote_log_unconfirmed` until the run ended, and batches stopped.

**Cause.** An honest member on a restored disk did not vote, and so reserved no new rounds. The liars did not make up for it, and after 8 s without reservations member 14 started a recovery.
Another honest member had just lost `votes.nonces`, and was still down, so member 14 could not refill that record. It got `q - 2` matches, and too few replies for witnesses.
This is the [missing match](bare-quorum-needs-recover.md) of a restarted member with a further cause of the recovery.

**Why it is not fixed.** A member without reservations may have been replaced by another machine, so it must stop restoring records. From then on it has the inputs of one that was cut off. No fix was attempted.
The simulator's operator runs `recover` only after a restart, pause, clock step or cut, and is unchanged, so it still reports such a seed. That one passes at later commits, with another schedule.

**Test.** `KnownIssueMissingMatchAfterLapseStallsBareQuorum` in `internal/lab/sim`, which also shows that `recover` ends the stall.
