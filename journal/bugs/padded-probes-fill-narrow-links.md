# Padded probes filled narrow links

Found by a model running `slow-members` at 300 members on an idle host. After [probes were padded](large-datagrams-dropped.md), the other members served 91 to 95% in six runs, against 99% before.

**Cause.** A path whose round trip varies is probed every 500 ms. With 299 peers and their responses, padding makes that up to 12 Mbit/s (computed), and the queue that it builds on a link of 1 Mbit/s keeps the round trip varying.

**Fix.** A node pads five probes a second in all, and none on a path whose last probe is unanswered. Only a padded response clears a padded probe, so a size limit still blocks the path.

**Wrong guess.** The announcement of late redundant certificates. Without it, three runs were no better.

**Tests.** `transport.CongestedPathGetsFewPaddedProbes`, `SizeLimitBlocksPathUntilItEnds`.

**Cost.** At 300 members, a size limit that begins on a working path is found after up to a minute instead of 8 s.

**Result.** In three runs the other members served 98.8%, 95.1% and 99.8%, and no slot was missed. The second run, with the most steal, missed the limit of 95% for all members with 92.2%.
Three runs that also ignored redundant certificates served 98.7 to 99.9%, with 6% less CPU.
