# Coordinators kept naming sets that a needed voter refused

Found by a model running 5,000 seeds of `TestHandoverSeeds`: seeds 757 and 3820. It was not shown on real processes.

**Symptom.** Three honest members of four were linked and certified no batch. Every proposal got two prepare votes.

**Cause.** Each coordinator's candidate had been acknowledged by a quorum that included the liar, which then did not vote. The third honest member
did not hold that candidate. `ChooseNextSet` named a disseminated candidate in every attempt.

**Fix.** A coordinator names no set once the batch has taken four more attempts than its parent. The limit is relative, so that a network on which every batch needs retries can still pass a change.

**Test.** `payload.CoordinatorOfStalledBatchNamesNoSet`.

**Cost.** The batch that ends a stall names no set. If it is the last of the naming quarter, the change waits an epoch.
