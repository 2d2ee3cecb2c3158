# A statement in a recovery reply was dropped if its member set was unknown

**Found** by a model reading the evidence.

**Cause.** A reply returns the requester's own latest statement unverified, and a forged one must not blame the honest replier. Without the member set, a node cannot tell whose statement it is, so it dropped any with one signer.

**Fix.** The statement waits for its member set like any other, and is dropped then if it is the node's own.

**Test.** `evidence.RecoveryReplyOfAnUnknownSetIsKeptAndItsOwnStatementBlamesNobody`.
