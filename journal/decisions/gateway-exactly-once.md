# Exactly once with two gateways, a leaver, and lost data

## Problem

A run named only its first sequence. Two gateways of one firm number their queues differently, so the stream could take the start of one run and the rest of another, and repeat a key.
A firm's gateway also kept acknowledging entries while the firm was leaving. The remaining defects below come from a second, model-reviewed reading, and from a run on real processes.

## Two gateways

The costs are reasoned, not measured.

| Rule in the stream | Cost | Defect |
| --- | --- | --- |
| none; only peers refuse the older gateway | 0 | A copied disk has the same TLS key, and a faulty leader refuses nobody. |
| every gateway remembers every firm's keys | about 300 MB for each busy firm | An empty disk cannot get that state. |
| a hash chain over each firm's keys | one SHA-256 for each entry at each gateway | none |
| a session number in the run and the cursor | 16 bytes for each run | A cloned virtual machine shares it. |
| **the tag of the previous entry** | 8 bytes for each run and cursor | none found |

A tag is random and is created once, so it names one entry `e` with the set `P` of keys before it at its acknowledgement. In any later copy of that queue, the keys before `e` are `P` and a prefix of the stream.
Two such sets are nested, so they are equal if `e` has the same sequence in both. A run that has the last delivered entry at the right sequence was therefore deduplicated against exactly the delivered keys.
Without the comparison, 3 of 4 histories of two whole gateways failed, as did the test of two bare queues.

Safety needs no detection, but progress does. Peers refused the older gateway, whose entries then stayed pending. Forwarding them to the newer one fails if both have one address, so it sends them itself, under a short-lived secondary record.
Alternating single batches cannot work: each gateway's run is stale if the other's previous one was delivered. Hence turns of twice the state lag.

A wrong guess: the first test required each gateway's whole order in the stream. No rule can give that for a key posted to both, since neither knows the other's queue.
It now requires that each key is the first undelivered one of some gateway.

Two further duplicates were in the queue: a key that the other gateway delivered during its sync, and a key delivered out of order, evicted, and then replayed from the log.

## A leaver

Accepting its runs after the handover would need signatures and certificates from a node that has stopped following, and any bound only moves the problem.
A set is named at least three quarters of an epoch ahead, so the gateway refuses new keys from then, and lists any remainder as dropped.
It sends nothing in the last `seal_lag` batches; without that rule, the test reports final entries as dropped.

The fake node hid a defect that real processes showed: a restarted leaver waited for a next certificate, and never started. Its open port then held other gateways' only bootstrap attempt for 10 s at a time.

## Lost data

- **An empty disk** replays 1,200 batches. Its stream is verified and cannot differ or skip silently, but an older retry without `first_attempt_batch` became a duplicate. Replaying a whole day by default would take hours under load, so such a request is refused instead.
- **Pruned certificates** come from peers' nodes. Treating them as a gap would have left pending entries undecided although peers had their batches.
- **A damaged batch** is derived again on its first read, into a file of its own. Truncating the log at the damage would stop the gateway until it had fetched up to a day again.

## Real processes

`scenarios/gateway-unavailable-seals.json` ran twice with `--promises-only`, on a busy host. The runs differ in cores as well as code, so their latencies do not compare.

| Version | Cores | Result |
| --- | --- | --- |
| before the fixes of the leaver's restart and of bootstrapping | 3 | It failed. `lowest_ticket` was violated in 4 of 75 cases; the one member examined had a gateway that lacked peers' records for about 20 s after the power loss. That was [the checker's error](independent-check-final.md). `acknowledged_entries_final` was not exercised. |
| with both | 32 | No violation: 93,260 entries, p50 1.3 s, p99 8.9 s; 160 sealed, 20 void and 1 invalid batch. Each leaver drained its 36 to 92 pending entries. |

The liars' second seals convict them, so they led only 20 batches. No scenario has a joiner or two gateways of one firm; only the tests on a fake chain do.
