# A member returned late, or never, after its peers had changed

**Found** by a model testing partitions and outages across handovers. After a rotation during a partition, a member stayed out for 28 s after the heal. One that was down while all its peers were replaced never returned.

**Cause.** Handshakes fail until the member has the handover, which only its own queries could fetch. Their interval had grown to 64 periods, and they went only to addresses that it knew.

**Fix.** A failed handshake causes two queries at once, at most in each period. It does not restart the wide search, which anyone could then keep running. Members also tell unlinked members their set number and port by query. The receiver asks that caller, at the connection's source address, only if it has history, lacks a quorum of links, and has asked every known address in vain. A freely chosen address would let strangers direct its connections, and asking sooner would let holders of retired keys get ahead of honest answers.

**Test.** `membership.FailedHandshakeBypassesRepairBackoffOncePerPeriod`, `membership.QueryOfferedAddressOnlyAsLastResort`, `cli.MemberReturnsAfterAllItsPeersWereReplaced`.

**Cost.** Up to six more queries a period at a node without a quorum whose handshakes fail, and two in eight periods at others. Behind a proxy that hides source addresses, `bootstrap_addresses` is still needed.
