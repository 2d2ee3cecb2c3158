# The syncs of batches and proofs cost slots at 300 members

Found by a model running the committed scenarios on one host. `evidence-flood` had a p99 wait of 3.7 to 5.5 times the quiet one, against a limit of 2,
and `seals` served 72% where 4b3e426 served 99%.

## `evidence-flood`

**Cause.** Convictions start 3 s after the first proof, while many members are still verifying. A member prepares a conviction only once its proof is durable,
and the writer kept 250 ms between two replacements of the file. With 99 liars the quorum needs nearly every honest member, so the round waited for the slowest.
On one disk, the replacements of 300 nodes also take 100 ms together, and the votes' syncs queued behind them.

**Fix.** A replacement that a vote waits for starts at once. On a shared host, the others wait for the end of the round.

| Build, three runs each on an idle host | Ratio | Slots missed |
| --- | --- | --- |
| 4b3e426 (six runs) | 1.2 to 2.1 | 0 |
| **failed:** every replacement waits for the end of the round | 6.2 to 7.3 | 0, 0, 1 |
| **failed:** one replacement just after each commit | 1.7 to 13.4 | 1, 0, 0 |
| only the urgent replacement | 4.5 to 5.6 | 0 |
| both | 1.7, 2.1, 3.0 | 0 |

The wrong guess behind both failures was that the disk alone was the cause. The round traces then showed members that held the proposal and signed 400 ms later.

## `seals`

**Causes.** Dials on a shared host wait for the end of a round, which they took from the latest delivery. That now follows a sync, 300 ms later at a quarter of these members.
After a start, the first delivery also waited for the syncs of a file and of its directory in succession.

**Fix.** Dials follow the engine's commit, and the two syncs overlap. In three runs shortened to 40 s, 77%, 83% and 94% were served, against 99% for 4b3e426.

**Open.** A member whose sync takes 300 ms serves a slot only if the commit takes under 200 ms, and each restart of 68 members on one host slows the rounds beyond that.
Delivering before the sync would bring back [the lost final seal](delivered-batch-lost-in-crash.md).
For the same reason `signer-outage` misses its limit at the members with a 700 ms disk. `TestKnownIssueSlowSyncDeliversAfterSlot` shows the cause.

**Tests.** `node.ProofThatAVoteAwaitsIsSavedWithoutDelay`, `node.BackgroundWorkWaitsForRoundsBeforeTheFirstDelivery`, `payload.ConvictionWaitsForDurableProof`,
`archive.FirstBatchSyncOverlapsThatOfItsDirectory`.
