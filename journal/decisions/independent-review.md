# Reviews by models that had not written the code

## Outside the voting rules

The voting rules had been reviewed once. Member set changes, receipts, seals, documents, the API, the client, the audit and the
node had not. A model that wrote none of them read them for wrong answers, lost data, leaked secrets, and ways for one faulty
member or client to stall a node. This is model-reviewed code, not an audit. `internal/evidence`, `internal/stamp`, the archive's
and signer's internals and the links' handshake were not read.

### Faults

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

### Suspicions that were wrong

- The voting loop calls `Signer.GetSequence`, but the signer does not hold that mutex during a sync.
- `ReadTimeout` does not end a long wait over HTTP/1.1.
- A forged handover cannot enter an audit report under a checkpoint: only those inside the reported range are listed, and those must equal a header of the chain.

### Limits that remain

These come from reading, and have no test.

- A fork is stored by the evidence service, in the middle of a slot. A node that stops within that slot forgets it, until a peer passes the pair again.
- One caller could use up the limits on queries and on time and stamp requests, until [fair shares](fair-shares.md) were added.

### Tests that were missing

Document size limits and a conflicting handover to another set were covered. New tests cover a valid successor that the header does
not name, a second handover to the same set, and a self-consistent genesis out of name order. On real nodes they cover reinstatement,
also across a restart and while the member repeats its old conflict, and `bootstrap_addresses` after every member has moved. All passed at once.

### Commands in the manual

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

## Signer, restart, stamps, evidence and libraries

Another model read `internal/signer`, `internal/consensus`, `internal/stamp`, `internal/evidence` and the node's stamp, seal and evidence
services line by line. This too is model-reviewed code. It found no way to two headers for one batch, or to a time outside the bound.

### Faults

Each test failed before its fix. The first seven are in `internal/consensus`, and the last three in `internal/evidence`.

| Fault | Consequence | Fix | Test |
| --- | --- | --- | --- |
| A jump over a handover started no new recovery. | A member with an empty disk could contradict its own votes. | Every jump into another set does. | `JumpOverHandoverNeedsHorizonOfNewSet` |
| A log recreated with a horizon at the handover counted as complete in the new set. | After 2 s it could skip a round in which it had committed. | It counts as lost until it has a horizon of the new set, also after a restart. | `LogRecreatedBeforeHandoverIsLostInNewSet` |
| Replies of a set known to be retired gave a horizon. | Leaked keys could choose a low one. | They do not count. | `RetiredSetGivesNoHorizon` |
| A halted second process replied as past its horizon. | It may lag the first, and so lower another member's horizon. | It replies as not past. | `SecondProcessDoesNotCountTowardHorizon` |
| Seals did not wait for the 500 ms probe. | With a short period, two processes could seal one batch. | They wait. | `SealWaitsUntilSecondProcessWouldBeFound` |
| A reply from a round that the member never reached was kept, and never asked for again. | If all holders of that round's certificate lost power, the member never got a quorum of replies, and a cluster that needed it stalled for good. | It is asked for again, and an earlier round replaces it. | `ReplyFromUnreachedRoundIsRequestedAgain` |
| A ticket that overtook a handover was dropped. | A set's first leader might not hold the lowest timely ticket. | It is kept until the handover. | `AnchorCitesTicketThatOvertookTheHandover` |
| The waves of requests moved by a fixed stride. | Liars that answered with nothing kept the honest holder from being asked in 21 of 100 sessions, also in 10 minutes. | The peers that were asked longest ago go first. | `EmptyAnswersCannotStarveTheRequestToAnHonestHolder` |
| A node kept only 256 early claims of a peer, and acknowledged the others. | Two accomplices within their limits could hide a third member's conflict. | The holder announces again when the round has settled. | `AccomplicesCannotDisplaceAClaimThatPrecedesItsExpectedVote` |
| Claims about old rounds read the archive under no budget. | One peer caused 82,176 reads in 20 slots. | The reads have a budget. | `ClaimsCostBoundedArchiveReads` |

The first two need only one replaced member. Of the old set A, B, C and the liar L, let B and C miss the handover's commit certificate. A, L and
the new member D can vote in the new set, while B, C and L are a quorum of replies in the old one. The horizon then covers the handover's round, and says nothing about A's votes after it.

The sixth and seventh came from `TestHandoverSeeds`, which runs 50 seeds by default: 3 of the first 750 failed. After the fixes, 2,300 further seeds passed, 800 of them at four members with crashes,
power losses, replaced disks and lost messages.

### Checked and right

- The signer refuses exactly the pairs that are evidence. A record is durable in both copies before its signature is returned, and the AIO structures match the kernel's layout.
- Prepare, commit and skip follow the rules, also for a repeated handover and the repeat after 64 skips. The clock is read after the proposal arrives.
- Every stamp tree has a salt, so no receipt can come from a header that was proposed before its request. Cancelled requests and carried roots are bounded.
- blst: `Deserialize` checks the curve but not the subgroup, which `SigValidate` then does for the sum. `P2.Sub` copies its receiver, so the shared sum of keys is never written.
- gnark-crypto: `MillerLoopFixedQ` overwrites its lines and skips points at infinity. The code passes copies and refuses such points first. Its batch subgroup check draws from `crypto/rand`.
- curve25519-voi: `ecvrf.Verify` refuses a non-canonical key, point or scalar and a key of small order, and its challenge covers the key.
- crypto/tls: `VerifyConnection` runs before the peer's signature is checked. The link uses the key that it stores only after `Handshake` has returned.

### Fuzzing

There were 17 targets, and none for an HTTP handler, the client, key files, requests, the link preamble or the engine. There are now 35; [Testing](../../docs/internals/testing.md#fuzzing) lists them.
15 s on each found nothing, and neither did 6 minutes on the two slowest new ones. A quarter of the mutant corpus now changes the JSON text itself. The two verifiers agreed on 41,082 cases.

### Limits that remain

These come from reading, and have no test.

- A member with an empty disk knows only the genesis. If it reaches only holders of a quorum of leaked retired keys, they can give it a low horizon in that set.
- All members share the 512 MiB of unexpected statements on disk. Liars that fill it shorten how long another member's statement survives a restart.

### Tests that changed

`TestRemoveStaleLinkWithoutReportingSecondProcess` expects one more report, and is as strict. `TestFailedRoundsCostEachNodeAFewFramesATurn` is less strict: with `f+1` rendezvous
members instead of 16 it allows 200 frames after a failed round instead of 80, and 24 a slot instead of 12. It bounds a cost, which was traded for a certain meeting, and no promise.

## Precomputation, batch checks, timeouts and pacing

Another model read the changes since `b91ae8f` to `protocol`, `internal/consensus`, `internal/signer`, `internal/node` and `internal/transport`. This too is model-reviewed code.
It found no share that leaves before its record is durable, and no check that passes although it failed before.
Signing on the shared hash runs the same multiplication as blst's `Sign`. The conversion to affine coordinates differs: `Sign` inverts by exponentiation, and `Serialize`
by `ct_inverse_mod`, which is constant-time too but falls back to the exponentiation if its result fails a check.

### Faults

| Fault | Consequence | Fix | Test |
| --- | --- | --- | --- |
| The pacer's burst ignored that its limiter refills during a wait. | Back-to-back rounds held history responses and stamp proofs for 7.8 periods instead of 2. | A burst of 8 polls instead of 32. | `PacerLimitsItsWaitForAnEndlessRound` |
| The pacer kept the period of the node's start. | After a change from 60 s to 500 ms, a wait lasted 469 times its limit. | It reads the period for each piece. | `PacerFollowsAChangeOfThePeriod` |
| A joining node closed its API's socket before it opened it again. | Connections were refused in between. | The socket stays open. Idle connections are still closed. | `ConnectionBetweenTwoAPIListenersReachesTheSecond` |

Both pacer tests failed before the fix. Each test in `internal/sim/timeouts_test.go`, and that of the dial deferral, fails with the rule that it covers removed.

### Can liars stretch the timeouts?

A term raises the baseline once, by at most 1/16 or 31 ms, and each honest batch lowers it by up to 1/8. From a local network's baseline, 270 ms therefore takes about 17 lying coordinators in a row.
The exception is the first measurement, which may be 250 ms: if the first two coordinators after a start of the whole cluster lie, they reach 282 ms. The next honest coordinator undoes that.
These figures are computed. A first test, in which six liars started from a local network's baseline, passed even with the lowering removed, and was replaced.

### The timeout of a time request

The refusal after 2.8 s left a loaded node only 0.2 s. The lower limit is the time for which a censoring coordinator can delay a receipt. In the simulator:

| Timeout | `LyingCoordinatorCannotKeepStampsOut` |
| --- | --- |
| 2.4 s | fails on the first seed, with withheld paths and delayed certificates |
| 2.5 s, 2.6 s, 2.7 s | its two mixes with delayed certificates pass at 4 and 7 members, with five times the usual runs |
| 2.6 s | also passes as a whole |

A real node sends proofs 78 ms later than the simulator does, so the timeout is 2.6 s.

### Limits

The two limits of the previous section are now in the manual. A node that knows only the genesis cannot tell a retired set from the current one, so no rule can refuse its horizon.
The shared disk quota matters only after a restart, because memory is limited for each member.

## Hedging, spent rounds and gossip to a sample

Another model read the changes since `0b2d5a8` to `internal/consensus`, `internal/evidence` and `internal/sim`, and the signer's rules, the voting rules and the recovery again.
This too is model-reviewed code. It found no path to a wrong answer, a conflicting honest signature or a false accusation, and no lost timer or job.

### Faults

Each test failed before its fix. The figures are from the simulator.

| Fault | Consequence | Fix | Test |
| --- | --- | --- | --- |
| Only votes were announced again when their round ended. | Liars displaced the claim of a proposal for a round far ahead with 300 votes. Its conflict with the certified proposal was never found. The release found it. | A distant proposal or seal is announced again too. | `EarlyProposalMeetsTheCertifiedOneAlthoughItsClaimWasDropped` |
| Spread votes postponed the hedge in both phases until the reserves had skipped. | At round trips of 14 to 26 ms, liars failed an honest coordinator's round and ended its term in 3 of 20 settings, against 0 in the release and after the fix. | All reserves are asked at 7/8 of their estimated timeout, or 15/16 of the limit for a slow batch. | `SpreadVotesCannotPostponeTheHedgeUntilReservesSkip` |
| A late copy of each commit certificate kept a member from subscribing. In the release, so did a prepare certificate. | A coordinator's victims waited 128 to 134 ms in every slot, instead of 14. | Late copies count only up to 16 more than timely ones, and a prepare certificate does not count. | `WithholdingCoordinatorCannotSuppressSubscriptions` |

The first two sweeps for the hedge found nothing. Their clusters had run for 5 to 8 s, and the second had 46 members; the third had 20 s and 61.
False claims of missing proposals by 99 liars, answered with nothing or not at all, delayed no proof beyond 2.2 s.

### Tests that changed

**The oracle's count of lost logs was wrong.** In seed 15 of `TestHandoverSeeds`, member 6 recreated its log with the floor 11/83 and voted in round 84, which ended its count among the f.
The handover had been proposed in round 83, so it recovered again, and could sign nothing in the next set up to round 85. Member 0 then lost its log. Two of four members could not sign.

| 500 seeds each | Replacements of a whole machine or by an empty disk, old oracle | New oracle |
| --- | --- | --- |
| `TestSeeds` | 222 | 219 |
| `TestHandoverSeeds` | 197 | 192 |

The horizon check now applies for longer. One exemption had grown with it: a rolled-back member that had voted and then recovered again was excused from the conflict check.
That ends at its first vote again, so the oracle is as strict as before.

**The tests of `internal/evidence` are as strict.** The sizes, holders and the 10 s are unchanged, the flooding signer now also exhausts its rate limit at every node, and a failed round may cost 80 frames instead of 200.
The liars' ids were the worst case for rendezvous members. No ids are for a secret sample, so those tests now cover one draw of the samples.

### Limits that remain

These have no test, and the first two come from reading.

- Nodes of `0b2d5a8` do not forward gossip. While few nodes are upgraded, two unexpected proposals or seals can fail to meet if one is held only by an upgraded node, the other only by an old one, and most of the f+1 lowest ids lie. Votes are not affected.
- A coordinator can serve its victims just before their timeout, or withhold in every second slot, without causing a subscription.
- Liars that spread their votes can keep the wait under an honest coordinator high without failing a round. The sweep above measured a median of up to 222 ms at a round trip of 24 ms, against 79 ms in the release.
