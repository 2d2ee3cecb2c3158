# Joiners that reached only each other signed their readiness

Found by a model testing joins after every member had moved. Two joiners listed each other in `bootstrap_addresses`, or one listed itself under another name.
They were admitted and never learned of it, and the new set, whose quorum needed one of them, certified no batch.

**Cause.** [The first fix](joiner-reaches-no-member.md) took any answer to a directory query for contact with the network, and a waiting joiner answered such queries.

**Fix.** A waiting joiner declines them. The first attempt let it answer while it had contact itself; another model showed that two joiners then renew each other's contact for ever.

**Second cause.** The contact never expired, so a joiner whose outbound connections were blocked after its start did the same. An answer now counts for 16 periods, and at least 10 s.

**Tests.** `cli.JoinersThatReachOnlyEachOtherAreNotReady`, `membership.JoinerLosesContactWithoutResponses`. **Cost.** None.
