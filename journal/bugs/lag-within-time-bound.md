# A large time bound kept a lagging node current

Found by a model testing slow networks, with `--max-time-error 4s` and an inbound delay that grew to 4 s. In two runs the node's `latest` was over 5 batches old
in 64 and 80 of 80 samples. It answered 404 for certified batches, and 200 at `/readyz`. With the default bound, the same delay gave no old `latest`.

**Cause.** `isCertificateRecent` adds the whole time bound to the delay that it tolerates, and a recent certificate suppresses the survey of the peers.

**Fix.** At most 250 ms of the bound is tolerated. The measured offset from the peers' median clock replaces the rest, and is limited to it, so liars that distort it
gain no more than the old tolerance. Where clocks are far apart, every certificate seems delayed, so such certificates now cause a survey within four periods.

**Rejected.** The age relative to earlier certificates: a node that starts with a lag has no baseline.

**Test.** `node.LargeTimeBoundDoesNotKeepLaggingNodeCurrent`.

**Cost and limits.** A node whose certificates all seem delayed asks 8 peers every four periods. A standby has no clock sample, and trusts its own clock.
`/readyz` still reports only whether the node votes.
