# The rest of an over-rate message of certificates is not compared (open)

**Found** by a model reading the limits of evidence. A node holds a member's skip vote. A `Chain` message with 257 other redundant certificates, and then one with that member's commit vote, proves nothing. With 256 it does.

**Cause.** `addChain` stops after the first certificate beyond its sender's rate. A message holds up to 4,112, and each comparison can read the archive.

**Failed attempt.** Comparing all of them proves the conflict. But `evidence.CertificateFloodIsBoundedAndDisplacesNoOtherSender` then counts 5,087 archive reads where it allows under 1,000.
Those reads are outside the CPU limit, so liars could delay every other proof. The change was not kept.

**Rejected by argument.**

- Comparing only the rounds that have a statement in memory misses the archived certificates, and a liar's own votes can select 2,048 rounds.
- Queueing the rest as metered work retains the message, so that queue needs a limit with the same gap.

The bug is not shown to be unfixable: a charge to the link's budget for each certificate could bound the full comparison. That changes the admission of honest catch-up, and was not built.

**Test.** `evidence.KnownIssueChainBeyondRateHidesConflict`.
