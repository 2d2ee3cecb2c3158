# An independent check of the pipelined round

A model that had written none of the code tried to break the pipelined round, and the changes to delivery and timeouts that are on by default.
It read the voting rules, the signer's guard, the restart fence and the pacemaker, and ran chosen pairs of faults. The processes were built from commits 6e8fd043 and de3bf3fa,
so the [longer lifetime of early anchors](lying-coordinators.md) was only read and simulated.

## Findings

| Finding | Found by | State |
| --- | --- | --- |
| **A member without `pipelined_round` can stop batches permanently** in a network that has the key, or had it. It does not defer the prepare certificate of a child whose parent's commit certificate a faulty coordinator withholds. So it leaves the child's round, which then gets no skip certificate, and the parent is never repeated. Turning the key on again does not help, because that round cannot be entered again. | reading, then the simulator | Open: `TestKnownIssueDisabledPipelinedRoundStopsBatches`. The deferral and the head in the commit vote's record must not depend on the key. |
| A chained anchor that a slow signer returned only in the next round could cite a ticket that the prepared header convicts. The coordinator would have treated its honest sender as an offender. | reading; not reproduced in a cluster | Fixed in 7c079392. |
| `abandoned_parent` is listed as covert, but its liars were proved by a commit and a skip vote of one round. A run therefore loses them as attackers. | a real run | Open; it concerns only the lab. |

No run had a fork, a contradicted vote, a false accusation, an early certificate, a wrong time answer, or a batch without a certificate.

## Real processes

56 runs had 7 to 13 members, one of them 30, and `--promises-only`. Most had round trips of 200 to 280 ms, a lead of 490 ms and epochs of 6 or 8, so that children precede their parents' commits.
Up to nine ran at once on three cores of an overloaded host, and most had a batch in only 10 to 70% of their slots. They show safety, and nothing about pace. About half kept their disks in memory.
Together with three later runs they checked 3,888 batches, 72,478 statements and 55,165 time answers.

| Faults, in versions 2 and 3 with the key on | Liars |
| --- | --- |
| power loss of all nodes and signers every 11 s, with a bare quorum | silent |
| a reboot of all every 16 s | those that attack the pipelined round |
| a rotation, a removal and a new period, between power losses of all | the same |
| old and empty disks with both vote logs, and then a power loss of all | the same |
| two-way and one-way partitions, with a power loss of one side during them | the same, and hidden or split certificates |
| clock steps of 230 and -600 ms, and of an hour on all | postdated, future and stale proposals |
| no fault | `all` |
| `key-on-both-sides`, `standby-on-both-sides`, `second-process` and `crash-loops` on that network, and `pipelined-faults` | as in the file |

| Other cases | Result |
| --- | --- |
| `upgrade-to-version-3`, `signer-outage` and `time-drift` with the key; extreme leads and censored stamps with stalls and clock steps | no violation |
| the vote logs and archives of commit 981e2424, opened with the key on | batches went on |
| the key turned off at all honest members, in both versions, and turned on in version 3 | batches went on; these runs did not reach the state of the first finding |
| one or three of seven members without the key | the same |
| signers that have the key while their nodes do not, and the reverse, through power losses | no violation |
| key off: liars that are silent for 20 s and return, then a power loss and a one-way partition; nine members of one region paused at a time | no violation |

**One run failed.** In `pipelined-faults` with 12 members and seed 32652, `evidence_complete` took 10.7 to 12.8 s instead of 10 s in 3 of 27 cases. The logs show that the starved nodes
needed 7 to 8 s to start after the power loss. The same binary and seed, without the other clusters, took 0.7 s and served 96.8%. We attribute the failure to the host.

The run with paused regions was repeated on the default round and on commit 981e2424. They served 98.6 and 100% one after the other, and 61 and 68%, and 78 and 73%, side by side. That host allows no conclusion.

The lab cannot time a power loss between a child's prepare certificate and its parent's commit certificate. `TestSplitCertificatesAndRebootsStopNoBatch` therefore enumerates
27 such cases in the simulator: who gets each certificate, and who reboots. All resume.

## The changed checks

This covers the simulator, the liars, the checker without entries, the tests of consensus, the scenarios and the mutation step. It follows [another review](review-after-981e2424.md). No scenario's limit or seed has changed.

| Check | Change | Verdict |
| --- | --- | --- |
| Oracle: the history root of an honest proposal | was no longer judged on an uncommitted parent | Restored, for that parent too. |
| `lowest_ticket` and `timely_seals` | excuse a broken route, and the first also a stall | As strict in every earlier scenario. No test bounded the excuses; ten cases now show that they cover only their own members and time, and that a stall excuses no seal. |
| The same | a broken route excuses its members, whichever route the ticket or seal took | Wider than necessary. `flapping-routes` says little about these two promises. |
| Oracle: the age of the anchors that a coordinator may use | greater by the longest lead in a first attempt, and by a third of a period in any | Weaker, with the key only. It follows the rule: a lying coordinator may ignore a ticket or seal that arrived that much earlier. |
| Mutation `own_anchor` | also removes the test for a postdated time | That test has no mutation of its own, and the oracle accepts any time in the first slot. |
| Other ported mutations, the seal oracle, the liars' early seals | renames, and cases for version 3 | As strict. |

## Not tried

- More than 30 members, several machines, real power loss, gateways, and any pace.
- The bypass of silent collectors under faults: up to 18 members in three regions are all collectors, and the paused regions may have kept one.
- A standby or second process beside liars, a joiner, and `laketon recover`.
- The key changed on a signer's existing vote log, and a signer's log of commit 981e2424. The lab upgrades no member that has a signer.
- The mutation suite, which was only read.
