# Holders of retired keys gave an empty disk its horizon

Found by a model testing restarts. Three of four members rotated their keys, and the fourth lost its data directory and both vote logs.
At its start, their addresses answered with the retired keys, from the genesis. It voted in the genesis set again, which gave valid proofs against it.

## Cause

Only `data/handovers.log` told the node that the set was retired. Reading the code showed a worse effect: the false horizon became the log's floor,
so the log counted as complete in the *current* set too. The member then voted there with no new horizon, or with `q - 1` replies after a restart.

## Fix

- `member.set`, beside the vote log's outer copy and in the backup, holds the number of the latest member set. A node takes no horizon, and a signer signs nothing, below it.
  It is written after the handover is synced: otherwise a power loss everywhere could leave members that refuse the only set that anyone knows.
- A floor confirms a log only for its own member set. In a later one the member needs `q` replies of that set.
- Such a member's horizon passes a handover only if the handover's time is later than the start of the recovery.

`TestStoredSetNumberExcludesRetiredSet` fails without the first, and `TestHorizonFromRetiredKeysDoesNotReachNextSet` without either of the others.
The cost is one small synced file for each handover.

## What remains

A member that keeps nothing from after a handover still votes in the retired set if a quorum of that set's keys answers it.
Its inputs are the genesis, its own keys and messages under genesis keys. The holders of those keys can produce every message of an honest network
that never had a handover, and in that network the member must vote unaided. So no rule tells the two apart.
`TestKnownIssueEmptyMachineVotesInRetiredSet` shows the conflict. With a [forged handover time](redated-handover.md) they also imitate an honest first handover,
so the horizon reaches the next set. Requiring new witnesses after every handover [stalled a connected quorum](restart-across-handover-stalls.md). Repeating the backup after each member change closes the gap.

Two ideas fail for that reason (reasoned, not built). The age of the chain shows nothing, because a quorum certifies any time and a network may start late.
A receipt for a fresh nonce is signed by the same quorum. A full second copy of `handovers.log` would work as well as the number, but grows without a limit beside the keys.

A third idea (reasoned, not built) is to sign nothing with a lost log until the operator supplies `member.set`, which the first start would write with set 0.
Every documented backup would then hold that file, so one from before the handover would be exposed exactly as today. It would protect only a restore of the keys alone,
and stall the restore of each earlier backup of a network that has had no handover.
