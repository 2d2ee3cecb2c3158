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
| the same, in 1 of 213 to 967 | `pace-region-cut-off`, `peak-coordinator-killed`, `peak-coordinator-paused`, `lying-members-default` | 366 to 688 ms late; the last ran on the slow disk and was not traced | see below |
| `acknowledged_entries_final` failed or had no case; once `lowest_ticket` | all five `gateway-*` | 1 to 56% of the slots were served | passed at f1235ca4, one at a time beside three others |

`evidence-once` has five groups of liars, so it refuses 12 members. It passed with 22.
`hosts-combined` passed with 60 members on 60 network namespaces at f1235ca4.
**`hosts-gateways` failed** `acknowledged_entries_final` there: 31 of 41 firms ended with a backlog, and one had 6,586 of its 15,883 entries final.

## An upgrade from 24168be

Seven members of 24168be, two with remote signers, and an observer made a history with seals, a conviction and five handovers.
They switched to f4e6cd8e, approved version 2 and `max_batch_mib`, and ran gateways under [13 faults](independent-check-version-2.md#histories-at-5509d724).
All streams were equal, with each of 33,869 entries once and in order.

- The bundles of all seven nodes, the observer and a stopped node's directory, from batch 1 to 335, pass `laketon audit --all-signatures` under one checkpoint.
- That report agrees with the old release's own report on its 115 batches and the conviction, with the submitted seals, and with the stream's status and time of every batch.
- Both verifiers accept three of these bundles, with and without the checkpoint, together with the old proof, the old receipt, the seals and 40 entry proofs. Both accept the old release's bundle.
- Both refuse the bundle with one changed bit in a header of the old release, after the switch, or with gateways.
