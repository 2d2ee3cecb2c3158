# A fork that a handover had followed halted one node, or none

**Found** by a model testing forks with key rotations. With a rotation on one branch, only the other branch halted. With one on each, two honest nodes went on serving different headers for one batch.

**Cause.** A peer's pair counted only in the latest member set, because retired keys may have leaked. Nodes never compared handovers of the same number, and branches with different keys do not link.

**Fix.** A pair of a retired set halts a node once more than f members vouch for it under their current keys. Either they signed both headers, whose parents cannot be in one chain; or each has reported a fork or is proved faulty. Members compare handovers by query, with a binary search, when a member is unlinked or sends a certificate of an unknown set.

Two simpler rules failed on paper. Counting only reports misses a branch with at most f honest members. Counting current signers of any two siblings is unsafe: up to f honest members may have sent commit votes for a header that was then skipped, and retired keys can complete that certificate.

One case has no fix. If the culprits have all rotated or left, and at most f current members were on the other branch, a node sees exactly what f liars with leaked keys could show it (`evidence.KnownIssueForkOfRotatedCulpritsHaltsOneBranch`).

**Test.** `evidence.ForkOfRetiredSetHaltsOnlyIfCurrentKeysExtendedBothBranches`, `evidence.ForkOfRetiredSetHaltsOnceOverAThirdReportIt`, `evidence.ForkOfRetiredSetHaltsOnceOverAThirdAreProvedUnderCurrentKeys`, `membership.ComparisonFindsFirstDifferingHandover`, `membership.ReportHeadAfterHandoverOfItsSet`.

**Cost.** One query at each repair attempt while a member is unlinked. Branches without any link between them halt, but exchange no round certificates, so they may prove nobody.
