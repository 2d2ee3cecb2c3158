# A slow network made current nodes answer 503

Found by a model testing slow networks. At a round trip of 1.2 s, 22% and 28% of the requests for the latest batch got 503.

**Cause.** A peer had 1 s to answer a survey, so each survey isolated the node. While only delayed certificates arrived, no report was quick enough to confirm its head.

**Fix.** A peer has its last round trip and 250 ms, between 1 s and 1.5 s.

**Test.** `node.NodeOnSlowNetworkStaysCurrentUnlessItLags`.

**Cost and limits.** A node whose input is 1.5 s late can be current; the limit was 1.25 s. The first slow survey, and each one above 1.5 s, still causes refusals,
because the node cannot tell a slow network from its own lag.
That is open: a model testing round trips near 1.6 s with a time bound of 4 s got 503 for 59 to 69% of the requests, and for 33 to 42% at commit e2cbc30. [A declared round trip](../decisions/stale-answers.md#slow-networks-and-late-nonces) has since ended that in format version 2. Version 1 remains: `freshness.KnownIssueSlowVersion1NetworkIsStale`.

**Why the limit stays.** By the monotonic clock, a report shows only that the head was current when the request left, one round trip ago. A node whose input is late by that whole round trip,
and whose peers' clocks are ahead by half of it, receives the same messages at the same instants as a current node on a symmetric path.
So any rule that keeps the second current at a round trip lets the first lag by as much. A higher limit would trade these refusals for old answers.
