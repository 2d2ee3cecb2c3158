# Format version 2

## Problem

The early round, group collectors, early seals and the gateway each need agreed data: three parameters, a site for each member, and one header field.
Released verifiers refuse unknown bytes and JSON keys, and an existing network must keep working with them until its owners decide otherwise.
`MemberSet` and `Header` had a version byte, but `SetUpdate` and `Change` embed the parameters without one.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Where the version goes | Raise it in every domain tag and document prefix | Rejected. Member records, votes and evidence would each get two forms, although none changes. |
| | In the parameters: a first `u32` of 2, which is no valid period | Chosen. Handovers, changes and checkpoints need no further marker. |
| Sites | In the owner-signed member record | Rejected. Each firm would need its offline key for the upgrade, and a liar could enter any group by a rotation. |
| | In the member set, assigned by a quorum's change | Chosen. A site change advances `change_counter`, so no rotation can contain one. |
| `parent_seal` | One byte when absent | Rejected. The archive keeps one file for each record size, and would alternate between two. |
| | Always 33 bytes | Chosen. A certificate grows from 596 to 629 bytes at 300 members. |
| Default round trip | Always 80 ms | Rejected. `genesis --period 100ms` would become an error, and an upgrade would shrink a network that was sized for more. |
| | At most what the time bound implies; an upgrade keeps that value | Chosen. |

## Evidence

- With `--format-version 1`, `genesis` wrote the same bytes as 24168be, and that release's `watch` followed such a cluster. It refuses a version 2 genesis with `version=2, expected 1`.
- The corpus history now upgrades after batch 32. Both verifiers agreed on all 3,001 cases of a run with 1,500 random mutants.
- `TestVerifiersAuditAcrossUpgradeToVersion2` upgrades running nodes, and audits one bundle from batch 1 to an early seal.

The seal window check for gateways is the model of `checkSealWindow`, not a measurement.
