# An independent check of format version 3

A model that had not written [version 3](format-version-3.md) checked it at commit 3b4261e4, on one busy machine, with 4 to 7 members.
It judged promises and no timing. The scripts were temporary, and each case ran once. It found no wrong answer and no stall.

## Findings

| Finding | Result |
| --- | --- |
| `FindRecordingBatch` overflowed for a batch just below 2^64. After a raised seal lag it then took one step for each batch before the raise. A lying member chooses the batch of its seal statement, and the evidence classifier looks that up. The path was read, not run. The HTTP API refuses such numbers. | It saturates: `TestRecordingBatchDoesNotOverflow`. |
| The simulator's oracle took `repeated_seals` and `raises_seal_lag` from `DeriveChild`, so it passed when that function omitted the mark of the due batch. Streams select their events by these marks. | It derives them by batch number. The mutation `due_seal_mark` passed the old oracle, and fails this one. |
| The lab's checker passed a header that raised the lag and changed a void batch to sealed, and one that omitted an early seal which a later header restored. | It compares each header with its parent: `TestEachHeaderRepeatsTheFinalOutcomesAcrossARaisedSealLag`. |
| `laketon audit` and the TypeScript verifier of 981e2424 refuse a handover to version 3 as malformed or truncated, without naming the version. They read its parameters as those of version 1. | The upgrade guide now says so. |

## Compatibility with 981e2424

Its devnet ran four members with gateways, took entries and stopped. The checked commit then ran in the same directory. A repetition with 75cc9200 passed too.

- All members voted. The old certificates, seals, event stream, entry streams and entry proofs were unchanged. Four entries that were posted just before the stop became final.
- After more entries and a handover within version 2, both verifiers of both commits accepted 318 documents: certificates, early, recorded and void seals, leaderless rounds and entry proofs.
- `watch --seals` and `audit`, as text, CSV and JSON, printed the same bytes in both commits. The old `export`, `status`, `time`, `stamp`, `members list`, `evidence`, `checkpoint`, `explain` and `report` worked.
- That network then changed to version 3, and to a lag of 4, under load. Each of 164 entries was once in each stream, with a valid proof.
- The old `verify`, `status`, `time`, `seal`, `watch` and `members list` then refused with `version=3, expected 1 or 2`.
- The current TypeScript verifier agrees with the old Go verdicts on all 5,501 cases of the old corpus.

## Version 3 on real processes

| Runs | Faults | Checked |
| --- | --- | --- |
| Four, each with six handovers that raise the lag, up to 8. They began in version 2, in version 2 pipelined, with a lag of 1 pipelined, and in version 1. | Leaders sealed 0 to 4 batches late or never, and then asked for other digests. Within one batch of a handover a remote signer was killed, alone, with a node, or with all nodes. One node was stopped across a handover and ran `import`. | One outcome and at most one signed digest for each batch, no evidence, one `seal` event for each batch at each node, `early_seal` in order, and a gapless `watch`. |
| The last two of those | An archive was removed, and restored by `import --bundle`. | The audit's rows, also from bundles of one batch around each handover. `watch` and `seal` with a checkpoint file of a raising handover. Both verifiers. |
| Two with gateways, one of them with lanes, each with four raises | One, two or all gateways were killed around each handover, which voided batches there. One gateway then lost its directory. | Equal streams with each of 223 and 226 entries once, and their proofs. Both verifiers. |
| One with three changes, in each of which a firm joins, another leaves and the lag rises | Late and missing seals, and a killed member after each handover | One outcome for each batch, the joiners' event streams, and the TypeScript client's watch. |
| `scenarios/upgrade-to-version-3.json` with 7 members | Its liar and power losses | No violation, also with the stricter checker. |

## Changed oracles and tests

For versions 1 and 2, the simulator's seal oracle, the lab's seal checks and the behaviours in `parent_seals.go` are as strict as in 981e2424, by reading.
The four earlier mutations of seals, the ported one of `internal/evidence` and the three of version 3 are detected. The stricter oracle passes 120 seeds of version 3 in each round.
`TestSuccessorRules`, `TestEarlySealIsFinalAtOnceAndMustBeRepeated` and `TestVerifiersRefuseBundleThatContradictsEarlySeal` keep their cases.

The corpus keeps all 1,500 named cases. Four changed from valid to refused, because the member set of batch 43 is now retired.
They have an extreme round or time, and batch 59 repeats them in version 3. The corpus thus no longer accepts such values in a header of version 2.

## Not tried

- More than 7 members, network delays, and a standby node or an observer across the upgrade.
- A header that convicts more than two members, on real processes. That code was only read.
- A firm with a gateway that leaves in the change that raises the lag.
- The status page, the old TypeScript client, and stored data of releases before 981e2424.
- The oracle's allowances for the pipelined round.
