# A node that could not store a proof stopped the batches, and did not say so

Found by a model testing the [durability of proofs](proof-lost-in-kill.md), whose fix caused it.

- **How it showed:** of four members, one lied and stopped, and one had a full disk. No batch followed, and that node counted in the quorum margin.
- **Cause:** it prepares no conviction without a durable proof, and every other coordinator proposed the conviction. Only the log named the failed write.
- **Fix:** the node reports `vote_log_full`, or `vote_log_slow` once the write has taken 5 s. After a header with new convictions has failed,
  three in four retries of that batch leave them out.
- **Rejected:** leaving them out of all retries, or of fixed ones, because a network whose early attempts always fail would convict nobody.
- **Tests:** `node.NodeThatCannotStoreAProofIsNotVoting`, `payload.OnlySomeRetriesRepeatAFailedConviction`.
- **Cost:** while the quorum needs that node, rounds still fail: the reproduction served 15 and 21 of 30 slots. Any failed round can delay a conviction by a batch.
