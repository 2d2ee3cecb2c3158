# A restarted node called a sealed batch void

Found by a model testing restarts on a slow disk.

**Symptom.** The leader's node restarted just after a seal, and the application repeated its `PUT`. It got 410 `seal-too-late`, although the batch was finally sealed with that digest.

**Cause.** The feed trails the engine until a sync. The API found the seal open in the feed, the engine refused the batch as closed, and that refusal became the 410.

**Fix.** The engine's refusal only says that the outcome exists. `awaitFinalSeal` waits for the header that records it, and answers from that, or with 503.

**Test.** `api.TestSealOfClosedBatchIsAnsweredFromItsFinalHeader`. `TestSealAnswers` required the false 410 for a batch that is open in the feed, and now requires 503.

**Cost.** Such a request waits for a sync, at most as long as a time request.
