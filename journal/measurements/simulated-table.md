# The simulated table, and its misses

[The table](../../docs/performance.md#simulated) has two seeds of 300 slots for each case, at 300 members. The goal was three runs of 600, which did not fit in the time. The simulator has few clients, so no row is at peak load.
The targets are 99.9% served, and in three regions 800 ms for a time request and 600 for a final seal.

| Miss | Cause |
| --- | --- |
| `sites_silent`, seed 2: nothing served, 261 batches in 300 slots, 1.2% of the time requests unanswered | Traced. All six collectors of Frankfurt are silent, so only the coordinator gets that site's votes and forms certificates. Its honest members are needed, so a batch takes four trips to the most distant site, or 590 ms. No round fails and the timeout adapts, so nothing replaces the collectors before the epoch ends. f4e6cd8e also served nothing with this seed. |
| `lying_coordinators`, seed 2: one late slot, 612 ms | Traced. One coordinator's header failed its audit, and its successor's was prepared 160 ms after its proposal and then committed late. |
| `liars_short_epochs`, seed 1: seal 1,039 ms | Traced in a run of 100 slots. The seals of four lying leaders were final only in the second header. The simulator counts those, and the checker does not. |
| `lying_coordinators`: seal and time request | Not traced. Over 1% of the slots have a failed round, and a stamp that misses the retry waits a period. |
| `coordinator_paused`: seal and time request | One slot in ten is 170 ms late by design, and a stamp that misses the retry waits a period (reasoned). |
| `silent_slow_network`: seal and time request | The certificate arrives about when the next batch opens, so the seal misses that header (reasoned). |
| `region_cut_off`, seed 1: time request 847 ms | Not traced. |

## A site without an honest collector

With a third faulty, one of six groups of six has no honest collector in about 0.8% of the epochs (reasoned), which alone would miss the 99.9%. In three regions four trips fit, so it costs a slot at most.
Two remedies are untried: members that bypass their collectors could send to another group's, or a late batch could advance the collectors as it does the coordinator.
