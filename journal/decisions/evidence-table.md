# One table with a quota for each sender

**Problem.** Statements lived in queues with thirteen limits. Expected-failure tests showed five ways to hide half of a conflict:
wait a day, exceed a queue (112 s), surround the half with invalid signatures, put it late in a chain, or fill the shared limit with 99 liars (45 s).

## Options

| Option | Result |
| --- | --- |
| Larger queues | Each way only takes longer, and the shared limit remains. |
| Verify and relay every unexpected statement at every node | Liars that never conflict would cost 26 of 32 cores at 300 nodes, and 6 GB a day at each (computed). |
| Refuse early statements beyond an allowance | A liar fills it once with far-future rounds, and a lagging node then never records it. |
| A table on disk, a quota for each sender, and back pressure instead of refusal | Chosen. Claims stay, so a vote is verified only where it conflicts. [The store](evidence-store.md) is bbolt. |

Some limit must remain. Let the honest nodes have `S` bits, and a liar sign skips for a subset of more than `S` rounds. Two subsets leave the same state,
and the liar then commits in a round that only one contains. Likewise, finding a conflict between two sides is set disjointness, so no deadline holds after any flood.

The estimate of 80,000 entries and 40 minutes for a quota was wrong. An entry takes about 500 bytes, not 130, so a quota is 19,400.
Gossip adds a third rate of 16 entries a second to the two of the link, which gives under 7 minutes.

## What a second reading found

Each was shown by a failing test first.

| Defect | Measurement | Fix |
| --- | --- | --- |
| An expected proposal stayed in memory, and every start would load it. | 104 records after 104 rounds | It is classified like any other. |
| A forwarded proposal counted against its signer, so 99 forwarders could fill that quota together. | The signer's first half was lost. | A distant one counts against the forwarder. A recent one does not, because 300 members cite the same seal. |
| Claims were read newest first, whoever caused them. | 60,000 claims of one sender delayed the proof against another beyond 10 s. | See below. |
| A replay of the received log stored statements of an unknown member set again. | 120 of them and one kill displaced a half from a quota of 192. | An index by digest. |
| Claims that were read during the migration missed the statements migrated later. | None of 3 proofs after 60 s | The claims are read again, as after a refetch. |

`TestRandomHistoriesProveExactlyTheirEquivocators` compares the machines with a pairwise comparison of all delivered statements, across restarts and partitions, and rebuilds the table's indexes.

## Fairness among claims

Taking claims from the senders in turn needs a cursor for each sender in every poll, or that state for every reader. Neither was built.
Instead, a sender's claims about old rounds beyond a low rate go to a second log, which readers process later but at the same pace.
Claims about recent rounds need no such rule, because their comparison reads no disk.
Claims about far-future rounds still share one log. A flood can delay those until their round is near.

## Leavers

An anonymous upload could be verified and stored in its signer's quota. Anybody could then replay statements to displace others,
and a leaver's 8,192 sums would cost each receiver 8 s of checks (computed). A signed upload is an ordinary relayed entry, and needs neither.
An expected upload is not announced although it is late, because 300 receivers would each verify and announce all those sums.

## Pages of forged proofs

Once the flooding liar answered polls with full pages, `evidence-flood` at 31 members on 4 cores delayed the slot in which the flood began.
Each forger cost each node a batch of up to 8 proofs before its expulsion. In alternating runs of 16 s, the p99 wait was 398, 249 and 217 ms
with batches of 8, and 117, 110 and 102 ms with single proofs, against 76 to 94 ms before the flood.
Single proofs cost a storm up to 16 checks instead of 9. A peer's batch is therefore as large as its count of valid proofs, which adds about 3 checks for each peer.
In full runs, whose flood begins with a round, that lowered the p99 from 375, 312 and 261 ms to 188, 228 and 197 ms, against about 96 ms before the flood.
Two of the last three still exceed the scenario's factor of 2. The likely cause, not measured, is that checks no longer wait for the end of a round on a shared host.

## Parts

`Machine` had over 120 methods on shared state. It now connects twelve types of at most 20 methods. Three upward calls remain, as callbacks:
a new proof goes to a log, an announcement may need a check first, and a conflicting record goes to its claimant.
