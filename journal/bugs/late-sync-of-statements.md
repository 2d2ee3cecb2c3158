# A power loss erased the last 2 s of statements

**Found** by a model comparing the documents with the brief.

**Symptom.** A vote that a node had not acted on was synced 2 s after its write, also in a stall, where nothing else starts a sync.

**Cause.** The delay ran from the write, to keep syncs off the disk of the vote log.

**Fix.** It runs from the previous sync, and is 625 ms. A healthy slot syncs its proposal anyway, and so gains no sync. The first statement after a quiet time is synced at once.

**What remains.** No node keeps a statement if it loses power before one sync. Syncing after every write would close the last 625 ms, and put several syncs into each round beside the vote log's. That was not built.

**Cost.** Up to 1.6 syncs a second in a stall or under a longer period, instead of 0.5.

**Test.** The last two steps of `proofs.OnlyAcceptedStatementsAreSyncedWithoutDelay`.
