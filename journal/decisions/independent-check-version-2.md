# An independent check of version 2 and the gateway

A model that wrote none of the code ran the unchanged programs on one busy host, with seven members. The result is model-reviewed.

## Reproductions of earlier bugs

134 of 144 scripts held at fc83487b. The other ten were repeated at 5509d724.

| Scripts | Result |
| --- | --- |
| Withheld votes in the quorum margin | It read 8 instead of 0. It holds after [a fix](quorum-margin.md). |
| Two that repeat `--address`, and one that patches the coordinator | They hold with an adapted set-up. |
| A killed coordinator at a round trip of 220 ms | 2 of 20 kills cost a slot, and then none of 20. |
| A member with 350 ms writes is abruptly needed | **Stalls of 9.2 and 11.9 s,** where the limit is 8. Its seals were timely until then. A trace shows eight failed rounds, probably while the timeouts grow. |
| The same with a slow flush | No verdict: the script waits for a margin above 0, which the slow member no longer gives. |
| Restarts without a margin, a rotation without keys, an unparsable authority | They failed, as known issues at that commit. |

The control of the 25 h clock step had no verdict either, because only 2 of its 8 runs had a conflict.

## Histories at 5509d724

| Run | Promises | Result |
| --- | --- | --- |
| Version 2 with three remote signers: 398 batches, 13 handovers, 117 faults, 52,736 requests | 65 rules on rounds, time, seals, streams, observers and bundles; among them, no certificate precedes its time, and an early seal is the recorded outcome | No wrong answer. A node whose signer's connection had ended logged that rotated keys were missing. |
| Version 2 with 30 ms delays: 429 batches, 14 handovers, 79 faults, 50,583 requests | 66 such rules | No wrong answer |
| Two networks of 24168be, each with seals, a conviction, rotations and two signers, switch, approve version 2 and run gateways under 13 faults | equal streams; each entry once and in order; proofs match; no plain seal afterwards | All held for 62,684 entries. Both verifiers accept a node's and an observer's bundle from batch 1, the old proof and receipt, and 80 entry proofs. |

Those 13 faults kill or pause a node, signer or gateway, kill everything, drop a firm's incoming packets, fill a gateway's disk, and give a node or gateway an old or empty one.
The checker first failed on its own assumptions: that slots start in 1970, that a final seal needs two later headers, and that a stale node reports no undecided round as leaderless.

## Read without a finding

The changes of 594e0809, ab2f685e, b54a752e, 6710b41a, fb03d95a, 5d59e0a4 and most of f528c72b, `discardLostRecords` without its callers, and the specification of the version 2 encodings.

## Not covered

Clock steps with held votes, the status page, `confirmCurrent` with a lead beyond its earlier script, two gateways of one firm, liars beside gateways, real power loss, and the encoders' code.
The seal hold needs an open election, so it may be absent just before a handover. That is untested.
