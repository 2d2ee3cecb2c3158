# The failed runs at scale, repeated

A model repeated these at commit 7092545, once each, with 300 members on one host and its disk. A few small test jobs ran beside them.

| Earlier failure | Repetition | Steal | Result |
| --- | --- | --- | --- |
| `evidence-flood`: proofs after up to 18.5 s on a busy host | unchanged | 7% | proofs in 8.2 s and no slot missed, but **the p99 wait was 4.1 times the quiet one, against 2** |
| `evidence-storm`: 7% served on a busy host | unchanged | 1% | passed |
| `evidence-once`: 90 of 99 accused | after the fix of the lab's liar | 1% | passed, as did a run before that fix, so the cause is not confirmed |
| stepped clocks failed `time_bound`, `time_answers`, `gapless_streams` and `progress` | three regions and 99 liars with every behaviour; 30 honest clocks step by -4 s, 0.6 s and 1.1 s; limits on pace ignored | 3% | every promise held; 56% served, because no quorum of honest clocks agrees during a step. The first runs had 1,000 members and stepped the recorders' clocks too. Shifting a history's instants likewise fails `time_bound` and `gapless_streams`; the other two were not reproduced |
| request overload: refusals after 13 s on a busy host | `time-requests-load` | 3% | no slot missed; refusals in 246 ms at p99, against 250 |
| `not-included` in a rolling upgrade | 15 members in three regions | | [explained and fixed](../bugs/stopping-node-says-not-included.md) |
| a catch-up of 49 s and 50 late proofs on a saturated host | 40 members return after two minutes, at 100,000 requests a second, while 50 liars forge history and vote two ways | 4% | catch-up in 3.8 s and proofs in 5.2 s; 6 slots missed as the 40 started |
| 4 to 85% served with regions, load and liars | `pace-liars-both-losses` for 60 s | 2% | 100% served, p99 313 ms. It exits with status 1, because no liar coordinated in the measured time, so this does not settle that case. Crash loops with regions were not repeated |
| `slow-members`: 72% served | unchanged | 3% | passed; 98.9% |
| `seals` | unchanged | 2% | every promise held; **92.3% served, against 95** ([cause](../bugs/durability-costs-slots.md)) |

Beside other jobs that raised the load average above 300, `time-drift`, `crash-loops` and `member-lifecycle` of commit 0668b91 kept every promise and missed their limits on pace.
`crash-loops` then passed three runs of three on an idle host. The other two were not repeated.
