# Restart and liveness

A model that had not written the engine reviewed the signer, the voting rules and the restart code as an adversary would, and turned
each finding into a simulator test. It found no way to two headers for one batch. All figures are simulated time, at 30 members unless stated.

| Finding | Before | After | Test |
| --- | --- | --- | --- |
| Two consecutive lying coordinators miss every slot and keep the role | 80 of 100 slots missed | 0 | `TestCoordinatorThatMissesSlotsLosesItsRole` |
| A coordinator trains the timeouts and stays just under them | median wait 362 ms for the epoch | under 50 ms once it is replaced, after about 16 batches | `TestSlowCoordinatorLosesItsRoleAtNoCost` |
| Voters in the exact quorum train the hedge delay | median wait 82 ms | 14 ms | `TestSlowVotersCannotTrainTheHedgeDelay` |
| A halted or recovering coordinator costs a timeout (7 members) | wait 139 ms | under 60 ms | `TestHaltedCoordinatorCostsNoTimeout` |
| 1,000 small requests from one peer in 50 ms (4 members) | 6,199 certificates sent | under 100 | `TestSyncResponsesAreBoundedForEachPeer` |
| A second process passes its horizon before it is found | appeared with resignations | halts | `TestSecondProcessNeverVotes` |

One more was fixed from reading alone: a catch-up chain with a valid first certificate and an unknown member set after it cost a pairing
check each time without marking its sender. Signatures are now checked last.

## The coordinator that misses every slot

The timeouts were meant to add up to 85% of the slot. But the commit timeout signs no skip: it only lets the *next* coordinator repeat the
header. If that one lies too and stays silent, the first has a further prepare timeout, delivers 570 ms into the slot, and keeps the
role. One epoch in nine starts with two liars. No behaviour in the catalog did this, and the random seeds ask only for eventual progress.

Members now judge a term by its batches. A batch is slow if it takes 1.5 times the baseline and at least a quarter of the period. After
16 more slow batches than others, or one missed slot, a member skips the next round at once. That is before the next slot unless this one was missed, so
it normally costs nothing, and a skip vote is always safe.

| Option | Why not (reasoned, not timed) |
| --- | --- |
| Freeze the timeouts during a term | Load that rises would then cause skips in the middle of slots, which adds load. |
| A baseline that follows every batch | A coordinator raises it by under 1% a batch and reaches the full slot within a quarter of an epoch. |
| The fastest batch ever seen | A network that has become slower changes coordinators for ever. |
| **Falls with every batch, rises once a term by at most 6%** | Chosen. |

When a LAN turned into an 80 ms WAN, members changed coordinators 18 times, missed no slot in those changes, and then kept one. A coordinator can still be slow in every second
batch, or toward a minority, as long as it serves the slot.

## Resignation

A coordinator that cannot propose says so in one empty message, and members skip at once. A node that is asked to stop finishes its open batch, resigns,
and exits when another member coordinates, or after two periods. Waiting for the successor also shows that its last certificate has left the process.

This exposed a hidden assumption. A second process was found only because its horizon took a slot or two to pass. When it resigned
for the running coordinator, the rounds passed within milliseconds, and the wrong process halted. A process now signs nothing for
500 ms after a start or pause, and a peer returns the probe again when it learns of the second link. A restart already took that long: a member with an empty disk
votes after 764 ms before and after.

## Time to recover from random faults

The time runs from the end of the faults until every honest member has five new batches, so 2.1 s of it is ordinary slots. The slow
seeds had two to four rounds of 2 s after the heal. Every failed round had doubled the timeout, also those skipped at once for a coordinator
that was down, and those that failed on clocks. Then coordinators that had just restarted used up those timeouts in silence.

| 2,000 seeds | p50 | p99 | max |
| --- | --- | --- | --- |
| before | 2.19 s | 7.32 s | 11.68 s |
| **resignation; only expired rounds count; clock failures double at most twice** | 2.16 s | 6.07 s | 8.69 s |
| the same, with timeouts capped at two periods instead of four | 2.15 s | 5.04 s | 7.58 s |

The three chosen changes were not measured one by one. What remains in the slow seeds that were traced is the 2 s before a member trusts its log when no quorum is voting, and 2 s for each
round that times out at the cap. The cap stays at four periods: it is the slowest disk and network with which a quorum can still commit, and a slower recovery is the smaller harm.

## Wrong guesses

- The empty-disk test first ran at 31 members with 10 liars that ignore recovery requests, and never finished. That is `f + 1` faults: at `3f + 1` members the 20
  other honest ones are no quorum. The quick tests use 30, which like 300 has one honest member to spare.
- The hedge delay was thought trainable to 125 ms a phase. Its cap is 62 ms, so a test with longer delays passed without the fix.
- The seed-grinding model first had a quick form of 10,240 batches. The liars led 34.004%; the standard deviation at that size is 0.46 points, so it could not
  test a bound of 34%. Its tickets now come from a seeded generator, and it always runs 102,400 batches: 33.6%, with 66 tickets withheld.
- The oracle took the repeat of the genesis header, after 64 skipped rounds, for a new header.

## Not solved

- The simulator charges no CPU time. Liars that send valid skip votes and invalid prepare votes make each new coordinator check up to a quorum of shares singly,
  once. On a coordinator with one core that can outlast the first timeouts.
- A floor in a recreated log is never lowered. If the cluster stalls below it and needs that member, more than `f` are faulty, and only the return of another member helps.

## A delivered batch was denied after a power loss everywhere

The lab's `certificates_persist` check failed intermittently in a 7-member test: a member delivered batch 15, all members lost
power, and 0.8 s later it answered 404 for that batch. The archive is synced off the voting path, so the commit certificate can be on no disk.
The prepared header is certified again, but the member had ended its catch-up before that, at a quorum of replies.

It now reports `catching-up` until its head is certified in the latest round that had no skip certificate at that quorum, or in a later one.
The first attempt waited for the batch after the head. It passed the simulator's test and failed once more on real processes. Reading the code gave
two causes, which were fixed together: the head can still be behind at that moment, and the node published its status ahead of the certificates. Then 12 of 12 runs passed.

## The long run's bound on the wide area network was replaced

`TestLongRunWithLiarsServesEverySlot` allowed 0.1% of 21,700 pairs to be missed, which is three slots. With 80 ms round trips a lying
coordinator costs about one slot, the test stages two, and three later epochs draw more. Any change of the event order draws them again:
four versions of the engine missed 13, 26, 20 and 27 pairs, the last with five lying coordinators and four missed slots.

The test keeps its seed and length, and now allows at most one missed slot for each lying coordinator. The 0.1% bound stays for the local network,
and `TestLiarsCostAtMostOnePairInAThousand` asserts it for the expected share on both. The replacement was model-reviewed.
The wide-area run later missed 20 pairs, so its 0.1% bound is back beside the other. Its margin is one pair.
