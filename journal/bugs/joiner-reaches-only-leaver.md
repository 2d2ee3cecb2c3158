# A joiner that reached only a leaver signed its readiness

**Found by** a model testing member changes on real processes. A firm had left and kept its node running, and the members had moved.
A joiner reached only that node, at its genesis address, and signed its readiness. It never learned of its admission, and the new set, whose quorum needed it, stalled.

**Cause.** Any answer to a directory query [counted as contact](joiners-reach-only-each-other.md) with the network.

**Fix.** An answer counts only if, once it is applied, its address is that of a member of the current set. A leaver still answers, because a lagging node needs its handovers.

**Cost.** A joiner whose bootstrap address no member advertises is ready one query later, within 4 periods.

**Tests.** `TestOnlyCurrentMembersAddressCountsAsContact` and `TestJoinerThatReachesOnlyLeaverIsNotReady`; both fail without the fix.
