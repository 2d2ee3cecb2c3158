# Padded probes filled narrow links

Found by a model running `slow-members` at 300 members on an idle host. After [probes were padded](bug-large-datagrams-dropped.md), the other members served 91 to 95% in six runs, against 99% before.

**Cause.** A path whose round trip varies is probed every 500 ms. With 299 peers and their responses, padding makes that up to 12 Mbit/s (computed), and the queue that it builds on a link of 1 Mbit/s keeps the round trip varying.

**Fix.** A node pads five probes a second in all, and none on a path whose last probe is unanswered. Only a padded response clears a padded probe, so a size limit still blocks the path.

**Wrong guess.** The announcement of late redundant certificates. Without it, three runs were no better.

**Tests.** `transport.CongestedPathGetsFewPaddedProbes`, `SizeLimitBlocksPathUntilItEnds`.

**Cost.** At 300 members, a size limit that begins on a working path is found after up to a minute instead of 8 s.
