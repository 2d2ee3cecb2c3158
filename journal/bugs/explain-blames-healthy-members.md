# `explain` blamed healthy members, and named a false cause

Found by a model testing the operator's tools.

**Symptom.** One old trace of seven confirmed six members as missing. Two liars of five did so beside two paused nodes. After its own pause, a node blamed the quorum's commit votes, and called a certified round leaderless.

**Cause.** Majorities were taken after the nodes without a trace, and the paused ones, had been removed. A pause was given to one batch only, and was never named as the cause.

**Fix.** Every finding needs most of the nodes that answered. The wait is one that so many running nodes reached. A pause counts for each batch that was due in it.

**Rejected.** The median of all traces for the wait: two liars and two paused nodes then make a timely batch late.

**Tests.** `explain.TestMinorityOfAnswersBlamesNobody`, `TestOwnPauseIsNamedAsCause`.

**Cost.** Beside paused nodes, liars can make a late batch look timely, unless its certificate proves a missed slot. A pause of under about a second is still not detected.
