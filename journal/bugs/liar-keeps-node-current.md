# Liars keep a partitioned node current

Open. Found by a model reading the fix for [stale answers](stale-answers.md). No fix exists that keeps the leaderless reports of a real outage.

Take 4 members, a quorum of 3, and a node A that hears only from B.

1. C and D are down, and B is honest. No batch can follow. A has to report leaderless rounds, and its latest batch is right.
2. C and D are cut off from A. B certifies batches with them, and sends A exactly the messages of the first case.

A receives the same bytes at the same times, so it gives the same answers in both. Signed reports would not help, because B can sign them in both cases.

In general, every quorum includes an honest member among those that confirm a head only if they are at least `n - q + f + 1`, the node included.
That is 3 of 4 and 200 of 300: a quorum, which is what an outage lacks. So a node that is never wrong in the second case says nothing about the present in any outage.

**Rejected.** Refusing only the latest batch in an outage. An open leaderless round also says that no certificate has decided it, and operators need the latest batch in an outage.
A client that needs proof of the present uses a time answer, which a quorum signs after its request.

**Test.** `TestKnownIssueLiarKeepsPartitionedNodeCurrent`.
