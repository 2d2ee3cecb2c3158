# A slow clock kept a lagging node current

Found by a model testing wrong clocks. With a clock 10 s slow and an inbound delay of 4 s, a node gave an old `latest` and answered 404 for certified batches.

**Cause.** The age of a certificate came from the wall clock and had no lower limit, so a slow clock made each delayed certificate recent.

**Fix.** The measured offset from the peers corrects a slow clock by any amount: liars that exaggerate it only cause surveys. A certificate from the future is not recent.
With a period of at most 500 ms, neither is any certificate at a node that has peers, but no clock sample 5 s after its start. Such a node is current only by its peers' reports.
With a longer period, round trips that are too long for a sample can be healthy.

**Tests.** `node.SlowClockDoesNotKeepLaggingNodeCurrent`, `node.CertificateFromTheFutureEndsNoIsolation`.

**Cost and limits.** A standby has no peers. It answers 503 if its clock is over 1.25 s slow at the defaults. A standby, or a node in its first 5 s, trusts its clock without a sample, and cannot notice a lag that equals the clock's error.
