# A joiner with a full disk signed its readiness

Found by a model testing joins. The joiner exited with status 2 once its set was named, because it could not create its archive, and batches stopped at the handover.

**Cause.** A waiting joiner checked its keys and vote log, but not its data directory.

**Fix.** Before each signature it applies the test of `check` to that directory. That writes nothing, which matters because the queries are anonymous.

**Test.** `node.JoinerWithoutFreeSpaceSignsNoReadiness`. **Cost.** A joiner needs 1 GiB available.
