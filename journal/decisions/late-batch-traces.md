# Traces of late batches

A slow coordinator and 11 paused members of 31 left no line in any log. The debug trace formats every message on the voting loop, so it cannot stay on.
The loop now queues about eight events a round, and another goroutine builds and stores the traces.

| Option for naming the missing members | Outcome |
| --- | --- |
| Certificates' bitmaps | They hold only the fastest quorum. |
| Link state | A paused process keeps its link. |
| The collectors' view | It needs the URLs of other firms' nodes. |
| Ask all peers at once in a stall | 90,000 requests at 300 members, beside the retry. Not built. |
| Ask each peer once, paced | Chosen. One node named exactly the 11 paused members of 31. |

The late step is the longest gap between two events. The first version blamed the retry's anchor for a paused coordinator, because that anchor is sent ahead and splits the gap. Only the first round's anchor counts now.

Three answers misled in runs from a release:

| Case | Answer | Change |
| --- | --- | --- |
| A shared disk with syncs of over 1 s | 31 members "did not vote" | The cause `impaired`, for a member that reports its own fault. |
| 101 of 300 paused for 5 s, soon after the start | "none reported" | Earlier late batches had apparently used up the requests. After 3 s a stall now ignores that limit, and a pause of 7 s named all 101. |
| Batch 1 of a devnet | a coordinator that was slow since 1970 | Batch 1 has no late step. |

The tracer's cost to the round is not measured.
