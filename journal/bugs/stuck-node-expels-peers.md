# A node that stayed behind expelled honest peers

**Found** by a model reading the daily allowance.

**Cause.** Statements over 64 rounds ahead, or of an unknown member set, cost their sender's allowance. To a node that does not advance, all current statements are such.

**Fix.** Once more than `f` members have sent one within 10 minutes, or the node has verified such a certificate, an honest member is ahead. Such statements then count against the ordinary rate of 24 a second, and only the excess against the allowance.
A statement stops counting once the node has reached its round or member set, because a handover would otherwise suspend the allowance. Liars alone cannot cause the state, so a flood in a partition still ends with an expulsion.

The first version counted only senders. But a node that is no collector may hear from just its relays and collectors, and a certificate of an unknown member set cannot be checked, so both rules are needed.

**Rejected.** The time since the node's last round does not tell a stuck node from a partition, in which the allowance protects the halves.

**What remains.** A stuck node that hears from at most `f` members, and can check no certificate of theirs, cannot tell them from liars.

**Tests.** `evidence.NodeThatStaysBehindExpelsNobodyUnlessAllSendersMayBeFaulty`, `evidence.NodeThatStaysBehindDoesNotExpelItsOnlyRelay`, `evidence.NodeThatHasCaughtUpChargesTheAllowanceAgain`, `evidence.NodeThatIsBehindStillExpelsAFlooder`.
