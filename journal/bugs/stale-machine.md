# A stale machine with its marker contradicts its votes

Found by a model reasoning about the [restart marker](restored-snapshot.md). [Log nonces](../decisions/log-nonces.md) later fixed all but the memory snapshot.

**Cause.** A memory snapshot includes the marker, and a marker says nothing about votes on another machine. The stale log counts as confirmed, so `q - 1` replies suffice.

The token from `keygen` [can be stale](keygen-marker-confirms-twice.md) in the same way.

## Attempts

Each was built for local keys and run in the simulator. There a member moved, voted with a bare quorum, and returned to its first machine, while `f` others
claimed the state before the move. At 4, 6, 7 and 30 members the unchanged code then violated the oracle. None was kept.

| Attempt | Result |
| --- | --- |
| `q` replies after a pause | A pause of 30 s stalled three of four members, and 21 of 1,500 seeds failed the check of progress. |
| The same, only if the member count is a multiple of 3 | That pause stalled four of six members. |
| `q` replies at every start too, at those counts | No violation after a move at 6 and 30 members, but the same stall. |
| Peers remember the time of a member's latest unconfirmed start, and mark their replies to an older marker | No violation after a move at any of the four sizes, and 1,500 seeds passed. Violations remained after `recover` on the second machine, with a copied marker, and after the peers' restart, because the prototype kept the time in memory. An abandoned move stalled a bare quorum. |

## Why every fix stalls

Take four members: `M`, a liar `L`, and honest `A` and `B`. The argument extends to 300 with 99 liars, 100 members as `A` and 100 as `B`.

- **Memory snapshot.** In one history `M` pauses and `A` is down, so batches need `M`. In the other `M` votes with `A` and `L` while `B` is cut off, and is then
  resumed from a snapshot, reaching only `B` and `L`, which denies those votes. Its memory, disk, clocks and messages are equal in both.
- **Another machine.** In one history `A` is down, `M` starts on a second machine, gets no horizon, and returns to the first. In the other that start also reached `A`,
  and `M` voted with `A` and `L`. `B` has seen the same request in both, and nothing else. So the first machine has equal inputs, whatever peers store.

No rule avoids the first conflict and resumes after a plain pause. The second can be avoided at the price of a stall after each abandoned move or mistaken second start.
That needs the last attempt with a sync at each peer, signed replies for remote signers, and every member upgraded, and it still excludes `recover`.
The manual instead has the operator delete the former machine's vote log, which makes that log lost.

`sim.BareQuorumResumesAfterPauseAndRestart` covers the pause, the restart and the abandoned move.
