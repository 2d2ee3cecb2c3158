# A slow clock without a sample kept a lagging node current

Found by a model testing the [fix for slow clocks](slow-clock-hides-lag.md). With a period of 1 s, a node started 6 s slow on a round trip of 1.1 s.
Once its inbound delay had grown to 6 s, 197 of 235 answers gave an old `latest`.

**Cause.** A clock reply that took over 1 s was discarded, and with a period above 500 ms a node without a sample trusted its clock.

**Fix.** A slow reply still bounds the peer's clock from above, because the peer read it after the request left. Without a sample, a certificate's age comes from the median
of those bounds, which can only overstate it. Without any reply 5 s after the start, no certificate is recent. The bounds affect neither voting nor `clock_offset_ms`.

**Rejected.** Distrusting every clock without a sample: healthy nodes with long round trips would answer 503. The midpoint of a slow reply: it hides half of an inbound delay.

**Test.** `node.SlowClockWithoutSampleHidesNoLag`.

**Cost.** At such a node, certificates seem older by its outbound delay, so it answers 503 that much sooner.
