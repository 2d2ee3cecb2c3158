# Every scenario, the earlier bugs, and an upgrade

A model that wrote none of the code made these runs on one shared 32-core host. The result is model-reviewed.
At their committed sizes the scenarios need the whole host for over three hours, so most ran on five cores with `--members 12 --promises-only`.
Such a run checks the promises, and no limit on speed. Unless stated otherwise, the members' disks were on tmpfs.

## First pass

No run had a wrong answer: no second leader, wrong time, lost vote, false accusation or differing stream. Both controls without fsync failed, as they must.

Seven ran at once at f4e6cd8e, which was too many: the cores were under 12% idle, and the lab's routers outrank the members.
The first 20 or so also shared a disk on which `fdatasync` took 0.5 to 7 s. Fifteen failed a rule that assumes a running member, or had no case for one.

| Rule | Scenarios | Measured cause | Repeated |
| --- | --- | --- | --- |
| `progress`; `evidence_complete` at 11.9 s | `leader-failure`; `evidence-no-quorum` | the disk; the first one's nodes reported `vote_log_slow` | passed at 53086747, three at once |
| `lowest_ticket`, in 1 of 80 to 234 batches; once `stall_reported` | `pace-coordinator-killed`, `pace-coordinator-paused`, `scale-request-overload`, `time-requests-load` | the member's trace shows the previous batch 487 to 735 ms late, so it did not run when its ticket was due | likewise |
| the same, in 1 of 213 to 967 | `pace-region-cut-off`, `peak-coordinator-killed`, `peak-coordinator-paused`, `lying-members-default` | 366 to 688 ms late; the last ran on the slow disk and was not traced | passed for 90 s in the final pass |
| `acknowledged_entries_final` failed or had no case; once `lowest_ticket` | all five `gateway-*` | 1 to 56% of the slots were served | passed at f1235ca4, one at a time beside three others |

Nine `pace-*` scenarios ran for 120 s instead of 500, and the others for their committed length. The two `scale-thousand-*` had 31 members, and those of at most 34 kept their size.
Those nine and both `slowdown-processors-*` ran at 53086747, and `pace-lying-coordinators` at 7e138e2c. `rolling-upgrade` went from the release to itself.

`evidence-once` has five groups of liars, so it refuses 12 members. It passed with 22.
`hosts-combined` passed with 60 members on 60 network namespaces at f1235ca4.
**`hosts-gateways` failed** `acknowledged_entries_final` there: 31 of 41 firms ended with a backlog, and one had 6,586 of its 15,883 entries final.

## Final pass at 7f52fded

76 of the 78 scenarios ran, six at once on eight cores beside the reproductions below. `hosts-combined` and `hosts-gateways` were not repeated.
Sizes were as in the first pass, with 12 members for `scale-thousand-*`. These were shortened:

- to 90 s: `lying-members`, `lying-members-default`, the three `*long-partition`, `rolling-upgrade`, `time-requests-censored`, `pace-region-cut-off` and both `peak-coordinator-*`
- to 40 s: the other `pace-*`, `peak-*`, `slowdown-*` and `scale-thousand-*`, except `pace-one-site`

67 passed, both controls failed as they must, and none had a wrong answer. Seven failed:

| Scenario | Failure | Cause | Repeated |
| --- | --- | --- | --- |
| `gateway-faults` | **the busiest firm ended with 6,461 of 6,989 entries final** | 42 void batches; probably the [size limit](../../docs/known-issues.md) that they trigger | 4 of 4 passed, with an entry p99 of 11 to 25 s |
| `gateway-six-sites` | **likewise 3,361 of 3,632** | 23 void batches | no |
| `scale-request-overload` | `lowest_ticket` in 1 of 85 batches | the member's previous batch was 500 ms late | passed |
| `pace-silent-loss`, `slowdown-network-abrupt` | `progress` | nine more clusters had just started on those cores, and two other scenarios served under 2% | both passed |
| `evidence-long-partition` | no case of `evidence_complete` | probably the shortening, which leaves under 10 s after the heal | no; it passed at its committed length in the first pass |
| `evidence-no-conflict` | no case of `evidence_complete` | not found. The one conflict was delivered and proved. | **the same again**; it had a case in the first pass |

## Reproductions of earlier bugs

138 of 144 scripts held at 7e138e2c, and 138 at 7f52fded, on busy cores. Three had [an adapted set-up](independent-check-version-2.md#reproductions-of-earlier-bugs), and the history checker was the one for version 2.

| Script | 7e138e2c | 7f52fded |
| --- | --- | --- |
| `clock_disagreement` with one shared clock | failed | held after [a fix](#a-postdated-header-is-no-disagreement-of-clocks) |
| Two restarts without a margin cost under 3 slots | failed 4 of 4, with up to 11 | **failed 4 of 4, with 3 or 4.** Beside three of those it held 3 of 3 at f4e6cd8e. It held 1 of 3 at both 53086747 and f1235ca4. |
| Withheld votes in the quorum margin | no verdict: a liar coordinated | **read 9 instead of 0 once,** 0 once, and had no verdict twice. It read 10 once at f4e6cd8e. These liars vote for a lying coordinator, which probably held the role within the sampled minute. |
| A killed coordinator at 220 ms | 2 of 20 kills cost a slot | held |
| A forged conviction under a checkpoint; a wrong encoding in the TypeScript client | held | a timeout in the set-up; 8 of 15 batches void. Each then held twice. |
| The clock step of 25 h; the slow flush | no verdict, as before | no verdict |

## At 300 members

Each ran once as committed, with its limits, on all 32 cores. Other work ran beside it and had equal priority, because the kernel's autogroups confine `nice` to one session.

| Scenario | Commit | Cores of the run, of other work, stolen | Result |
| --- | --- | --- | --- |
| `key-on-both-sides` | 7e138e2c | 10.7, 9.5, 0.1 | passed |
| `evidence-once` | 7e138e2c | 9.4, 16.0, 0.3 | passed |
| `disk-faults` | 7e138e2c | 7.8, 10.1, 0.1 | passed |
| `leader-failure` | 7e138e2c | 8.0, 10.3, 0.3 | passed |
| `hosts-power-loss` | 7e138e2c | 10.0, 9.5, 0.4 | **21 of the first 70 slots missed,** during the crash loops, where the limit is 0. The last 30 were all served. |
| `coordinator-failure` | f4e6cd8e | not measured | **4 slots missed** in five kills, where the limit is 0. One kill took five rounds and 2.5 s. The pauses kept their limits. |
| `split-partition` | f4e6cd8e | not measured | **Current 4.9 s after the heal,** where the limit is 3, after five rounds |
| `crash-loops` | f4e6cd8e | not measured | **6 slots missed and 51% served** from 16 s after the last power loss, where the limits are 0 and 99%. It also missed the default limits on the served share. |

All eight kept every promise. The last three overlapped seven small runs. Contention is the likely cause of the four misses, but no run on an idle host confirms that.
No other scenario ran at 300 or 1,000 members in this check; [Performance](../../docs/performance.md) has the runs on several machines.

## An upgrade from 24168be

Seven members of 24168be, two with remote signers, and an observer made a history with seals, a conviction and five handovers.
They switched to 7f52fded, approved version 2 and `max_batch_mib`, and ran gateways under [13 faults](independent-check-version-2.md#histories-at-5509d724).
All streams were equal, with each of 33,515 entries once and in order. Two runs at f4e6cd8e passed too, one with all of these checks.

- The bundles of all seven nodes, the observer and a stopped node's directory, from batch 1 to 332, pass `laketon audit --all-signatures` under one checkpoint.
- That report agrees with the old release's own report on its 116 batches and the conviction, with the submitted seals, and with the stream's status and time of every batch.
- Both verifiers accept three of these bundles, with and without the checkpoint, together with the old proof, the old receipt, the seals and 40 entry proofs. Both accept the old release's bundle.
- Both refuse the bundle with one changed bit in a header of the old release, after the switch, or with gateways.

A first version of the comparison failed on its own assumption: a directory's bundle also has the headers after the checkpoint, and so closes the last seal.

## From a fresh clone

At 7f52fded, the README's `devnet` command printed 21 verified batches, and `.ci/steps/release` passed, which runs the installed binary and the release archive outside the checkout.
`go test ./...` was not run from that clone.

## A postdated header is no disagreement of clocks

With a bare quorum whose processes pause for 0.3 to 0.6 s, 8 of 16 runs reported `clock_disagreement` although all read one clock.
Each refused header lay 378 to 734 ms in the future. A coordinator postdates a late header by up to its allowance, which depends on the queues that it has measured, but the voter compared with its own.
It now gives that reason only for a slot's start, or beyond the largest allowance. The refusal is unchanged. Then 0 of 16 runs reported it, and `time-drift` still does.
The cost: a voter whose clock lags by under 2.25 s calls a late header `network_delay`.
