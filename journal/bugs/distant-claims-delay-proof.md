# Claims about distant rounds delayed a proof by 6 s for every 64

**Found** by a model testing the evidence.

**Cause.** Peers read that log at one page of 64 in 6 s, newest first, because a liar could once cause any number of such claims. The daily allowance now bounds them.

**Fix.** The page has 512 claims, and a backlog is read without a pause, within the reader's share of the processor.

**A second bug,** found while sizing the page: nothing limited a frame to the 256 KiB of its lane. Three full pages of claims with bitmaps exceed that at 1,000 members, and one does at 4,096.
The claims of a frame now end at 80 KiB.

**Cost.** Every node compares each distant claim when it is made, and not only those that fitted in the pages. `NewClaimOvertakesABacklog` required that peers do not read them all. It now builds a backlog that outlasts the proof.

**What remains.** A liar that gives each of 10 nodes 4,096 other votes about old rounds delays its proof beyond 10 s. Each reader must compare all those claims, because finding a conflict between two sets takes communication in proportion to their size.

**Tests.** `evidence.OwnClaimsAboutDistantRoundsDelayNoProof`, `evidence.FrameOfClaimsFitsInItsLane`, `evidence.KnownIssueOwnClaimsDelayProof`.
