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

With 31 processes on 3 cores, `explain` took 0.08 to 0.18 s for 1 or 31 nodes, in four single runs. It is not timed at 300 members, and the tracer's cost to the round is not measured.
