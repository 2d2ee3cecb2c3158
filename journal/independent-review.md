# Review outside the voting rules

The voting rules had been reviewed once. Member set changes, receipts, seals, documents, the API, the client, the audit and the
node had not. A model that wrote none of them read them for wrong answers, lost data, leaked secrets, and ways for one faulty
member or client to stall a node. This is model-reviewed code, not an audit. `internal/evidence`, `internal/stamp`, the archive's
and signer's internals and the links' handshake were not read.

## Faults

Each has a test that failed before its fix.

| Fault | Consequence | Fix |
| --- | --- | --- |
| The audit report named the checkpoint whenever it was at or after the last reported batch. | The last `seal_lag` seals come from later headers. Leaked retired keys could change them under a report that claimed the checkpoint. | The warning covers the headers that record the reported seals. |
| `ConfirmCurrent` counted only batches from `GetLatestBatch` and `GetTime`. | A watcher that had seen the recording batch still took the win as current, until its clock interval passed that slot. | Every verified certificate and seal counts. A separate field leaves the promise of `GetLatestBatch` as it was. |
| The receipt cache skipped the term check. | A receipt forged with retired keys stayed valid after the client had learned the handover. | A cache hit checks the term. |
| Back-fill admitted any number of responses from an asked peer, into a queue of 3. | One faulty peer displaced the honest responses, and each of its own could cost a certificate check. | One response for each request, and room for all. |
| A directory could hold 4,096 ever later address records of one member, all verified outside the work budget. | A faulty member gets itself asked twice a period by claiming a later set. At the nominal 50 µs each, that is 200 ms per response. | Ids must ascend; otherwise the sender is an offender. |
| One peer could queue 20,000 address records, because only their cost was bounded. | Memory in proportion to the faulty members. | At most 1,024 jobs for each peer. |
| HTTP/2 resets a stream at its write deadline even if nothing is being written. | Every `?wait=` above 10 s failed, and so would time requests with long periods. HTTP/1.1 hid it. | A long wait extends the deadline first. |

## Suspicions that were wrong

- The voting loop calls `Signer.GetSequence`, but the signer does not hold that mutex during a sync.
- `ReadTimeout` does not end a long wait over HTTP/1.1.
- A forged handover cannot enter an audit report under a checkpoint: only those inside the reported range are listed, and those must equal a header of the chain.

## Limits that remain

These come from reading, and have no test.

- A fork is stored by the evidence service, in the middle of a slot. A node that stops within that slot forgets it, until a peer passes the pair again.
- One caller could use up the limits on queries and on time and stamp requests, until [fair shares](fair-shares.md) were added.

## Tests that were missing

Document size limits and a conflicting handover to another set were covered. New tests cover a valid successor that the header does
not name, a second handover to the same set, and a self-consistent genesis out of name order. On real nodes they cover reinstatement,
also across a restart and while the member repeats its old conflict, and `bootstrap_addresses` after every member has moved. All passed at once.

## Commands in the manual

The commands of seven pages ran against a devnet of 7 members. Three failed as written: `members approve` wrote into a directory
that no step created, `verify` needs `--handovers` after the first handover, and `BenchmarkFanOut` counted seal events as certificates and panicked.

`BenchmarkEmptyStart` failed once, after 97 s instead of the usual 42, at idle priority on a loaded machine and before the fixes above. Its
output was not kept. It then passed 237 empty starts after the fixes and 54 before them. The duration suggests one 60 s wait that timed out.

The guess was a race in the recovery. The benchmark's loop was run on 16 clusters at once, at idle priority, half of them with a period of 100 ms:

| `max_time_error_ms` | Process stopped for 5.5 s after every 6 to 16 s | Empty starts | Timeouts |
| --- | --- | --- | --- |
| 250 | no | 1,185 | 3 |
| 250 | yes | 726 | 5 |
| 10,000 | no | 2,464 | 0 |
| 10,000 | yes | 1,408 | 0 |

All eight timeouts came in the same two minutes, in which other jobs drove the load average to 600 on 32 cores. In each, the running members were within one round of each other and in the same state,
so the empty one was not left behind: `clock_disagreement` in five, and recovering from the latest pause in three. Two came before any disk was erased in that iteration.
A starved process takes longer than the time bound for a round, and the cluster then certifies nothing, as it should. The runs with the wide bound met no such peak, so they
exclude a frequent race rather than prove this cause. Nothing in the node changed. A wait for a batch that times out now prints the member's status.
