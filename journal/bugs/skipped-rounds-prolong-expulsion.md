# Skipped rounds kept the accused members expelled

Found by `hosts-combined` on 60 machines. After a power loss of three machines, no batch was certified for 13 s, although 18 rounds ended with skip certificates.

**Cause.** 190 honest members were left, so the quorum needed some of the 39 accused members that had stopped lying. Most nodes had expelled those after a heal, for exceeding the
budget of a restricted member. An expulsion lapses in a stall, which meant 8 s without a new round. But a few collectors still had links to them, so their skip votes arrived in sums,
and rounds advanced. Their anchors go to the coordinator, which had none. In a traced repeat, five honest coordinators in a row had under 200 links once they had expelled the forgers of anchors.

**Fix.** The 8 s count from the last batch. No promise covers this case, since 109 members were faulty, so the remaining 8 s stay.

**Why they stay (reasoned, not built).** Until a timeout, a node has the same inputs whether the quorum needs the expelled members or a few coordinators in a row have failed. With at most `f` faulty members only the second occurs,
and readmitting the proved liars then restores their flood in the rounds that are already failing. A shorter timeout would weaken a promised case for one that is not promised.

**Test.** `admission.SkippedRoundsDoNotProlongExpulsionOfAccusedMembers`.
