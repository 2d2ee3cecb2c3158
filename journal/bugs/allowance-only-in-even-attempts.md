# A slow network stalled for lack of a coordinator in even attempts

Found by a model testing a convicted member's signer: with one of four members down and a round trip of 500 ms, 5 of 9 runs certified nothing.

**Cause.** Only even attempts used the allowance. Among four members the same two coordinate all of them, and those can be the dead and the convicted one.
The simulator shows that stall; the real runs were not traced.

**Fix.** From the ninth attempt on, every third uses the allowance too.

**Test.** `sim.SlowNetworkNeedsNoCoordinatorOfEvenAttempt`.

**Cost.** None. A first version also widened what voters accept in those attempts; that was needless, and their rule is unchanged.
