# Two observers that followed each other relayed roots without end

Found by a model testing observers.

**Symptom.** One time request caused root requests at every source for ever.

**Cause.** Each observer sent the other's root back in a new tree.

**Fix.** Observers mark their requests with `Prefer: members-only`. A tree of only such roots goes to no observer, whose answer would be too long anyway.

**Test.** `observer.MutualObserversStopRelayingRoots`.

**Cost.** Both observers need the upgrade, and a proxy between them must pass the header.
