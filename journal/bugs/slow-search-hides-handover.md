# A slow search of a flooded port hides its handover (open)

Found by a model reading the fetch of handovers, and reproduced in a unit test.

**How it showed.** A port declined its pages, and answered each of six queries for a certificate after 1.7 s. The node saw no missing handover, so it would start without it.
With 12,000 handovers, a round trip of 350 ms suffices, because each of 14 queries opens a connection.

**Cause.** The binary search ends after 10 s, or when one query takes 2 s. The port then counts as unreachable, which leaves the node [isolated](first-handover-wins.md) if no other honest port answers.

**Why it is not fixed.** These rules were considered, and none was built:

| Rule | Objection |
| --- | --- |
| No limit for the whole search. | That was the earlier rule, under which one slow liar delayed a start to 44 s. The limit of one query would still hide a slower port. |
| Wait while a search is unfinished. | An unfinished search has shown no valid certificate, so any liar could hold every start, even without a handover. |
| Ask for the first missing handover before the search. | It finds a port that is only ahead, but not one that contradicts an earlier forged handover. |

**Test.** `members.KnownIssueSlowSearchHidesHandover`.
