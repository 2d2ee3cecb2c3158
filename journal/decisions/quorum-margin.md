# A quorum margin from verified votes

With 10 of 31 members withholding their votes, one more failure stalls the network. `laketon_quorum_margin` read 10, because it counted
each member's report that it can vote. It now reads 0, and 10 if those members vote.

| Option | Result |
| --- | --- |
| Certificates' bitmaps alone | They hold the fastest quorum, so a distant third never counts. |
| Ask each member for a signed vote | That is still a claim: a liar responds, and withholds in the round. |
| The coordinator's sum of all votes | A local network has no other collector, and a liar may hold the role for an epoch. |
| Everyone sends everyone a sampled vote | 90,000 messages a sample at 300 members, and 1,000,000 at 1,000. |
| The union of the sums of 4 drawn aggregators | Built first. Its unit tests passed, but on real processes the margin still read 10. |
| A majority of the sums of 24 drawn aggregators, over 4 samples | Chosen. |

The wrong guess was that a valid signature is enough. Colluders can vote only to each other, and one lying aggregator then has a valid sum
with all of them. With a majority, liars can neither add nor remove a member unless they are half of 96 draws, which has a probability
below 1/1000 if a third lie. In a stall the round does not change, so 96 aggregators are drawn at once and add up the skip votes.

On average a node sends 24 votes and 24 sums in 10 s, at any size from 24 members on. It verifies each distinct sum once: one pairing check
a sample if all aggregators saw the same votes, and 24 at most. These are counts; the CPU time at 300 members has not been measured apart.
The voting loop only stores pointers. The repeated vote is an ordinary vote message, so the engine and the evidence service see it too.

A member's report can still lower the margin, which makes a frozen member or a full disk visible at the next scrape.
No observation can exclude a liar that votes in sampled rounds, or until it is needed, so the margin is an upper bound.
A node that signs no skip vote takes no sample in a stall, and keeps its earlier result.

An independent run on an overloaded host read 8 instead of 0. The probable cause, which a unit test reproduces, is one skipped round: members that withhold
only prepare and commit votes sign its certificate, and then counted for 50 s. A skip certificate now counts only after 3 s without a batch.
