# One round on every host, and one version on every link

## Host rules

`LAKETON_COLLECTOR_PROCS` was documented as a thread count, but it also made a coordinator ask only a quorum to vote, delayed statement
writes, paused evidence work and drove the link monitor from the voting loop. One-host runs thus measured another round than production runs.
Using those rules everywhere would let any one slow voter delay a batch, so they are deleted, although the first saved about a fifth of the CPU time.
Thread counts and the pacing of dials remain, and reach a node through `Environment.Host`.

## The proof flood

`proof_flood` sent frames of version 1, whose proofs a node read without a poll. It now responds to each poll with 32 proofs and a cursor
that causes the next poll, and otherwise sends notifications with one proof. The liars that send valid proofs accuse a colluder, not
themselves, because nodes stop polling an accused member.

The table gives an honest node's CPU time in ms per second, over 15 s, in three runs each. There were 13 members and 4 liars with
`flood_rate` 506. All four variants ran at once on 4 busy cores.

| Program | No flood | Flood | Difference of the means |
| --- | --- | --- | --- |
| 24168be | 14.3, 14.4, 15.4 | 20.6, 21.1, 23.9 | 7.2 |
| With the ported flood | 16.6, 16.7, 19.3 | 23.3, 23.4, 24.4 | 6.2 |

A flooded node uses more CPU time than before. The flood's own share is 1 ms lower, which is within the spread of the runs, so they do not show that it is at least as high.
