# A former member's node stays disputed (open)

Found by a model reading the comparison of handovers, and reproduced with in-process nodes by creating `handovers.disputed` at a leaver.

**How it showed.** The leaver served no certificates, although its handovers were those of the running members. At a member, the same file is removed within a second of its start.

**Cause.** A dispute ends when all but `f` members have confirmed the digest over their links, and a former member has none.

**Why it is not fixed.** Ending the dispute at a removal would let forgers end it with a forged removal. A confirmation by query has no authentication, and so needs a new signed message. Neither was built, because the node only withholds answers.

**Test.** `node.KnownIssueLeaverStaysDisputed`.
