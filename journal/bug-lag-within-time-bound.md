# A large time bound keeps a lagging node current

Open. Found by a model testing slow networks, with `--max-time-error 4s` and an inbound delay that grew to 4 s. In two runs the node's `latest` was over 5 batches old
in 64 and 80 of 80 samples. It answered 404 for certified batches, and 200 at `/readyz`. With the default bound, the same delay gave no old `latest`.

**Cause.** `isCertificateRecent` adds the whole time bound to the delay that it tolerates, and a recent certificate suppresses the survey of the peers. No fix has been tried.

**Test.** `TestKnownIssueLargeTimeBoundKeepsLaggingNodeCurrent`.
