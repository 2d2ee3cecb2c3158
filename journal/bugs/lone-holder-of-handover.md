# One liar stopped all batches by showing a header to a single member

**Found** by a model testing member changes with a faulty coordinator and a short partition. There were three cases: a member that was behind got the handover alone; a leaver got it alone; a rotating member alone got the header that named its new keys. The liar then stayed linked and silent, and no batch followed.

**Cause.** The others never asked. They sent queries only without a quorum of links, which the liar completed, and asked linked peers only after a claim or a lost link. The member that was behind also refused a chain that ended with the handover's parent.

**Fix.** After four periods without a batch, a member asks two linked peers and queries one unlinked member of the current or the named set, every four periods. A trusted handover authenticates its parent. Going back to the old key on refused dials would have mended only the third case.

**Test.** `membership.StalledMemberFindsOnlyHolderOfNextSet`, `consensus.TrustedHandoverAuthenticatesChainThatEndsWithItsParent`.

**Cost.** Two messages and one connection for each node every four periods of a stall.
