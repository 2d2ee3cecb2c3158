# A conviction survived the rollback of the data directories, and its proof did not

- **Found by** the simulator, with seed 4565. Both honest holders of a proof were paused before the third member had it, and then restarted on old data directories.
- **Cause:** the vote log beside the keys restores the latest batches, and with them the conviction. The proof was only in the data directory.
- **Fix:** each replacement of `evidence/proofs` also writes `votes.log.proofs`, which a start merges. The lab's disk faults delete it, so that they still test the fetch from peers.
- **Tests:** `sim.ProofSurvivesRollbackOfEveryDataDirectory`, `node.ProofSurvivesItsLossInEveryDataDirectory`.
- **Cost:** two more syncs before a proof is served.
- **Second fix,** after a model read the first: the node of a remote signer wrote no copy, although it has the same second directory, for `member.set`. It now does. A failed write was repeated only at the next proof or start, and is now retried every 2 s.
  Tests: `signer/remote.NodeOfRemoteSignerRestoresProofFromItsCopy`, `node.FailedWriteOfProofCopyIsRetried`. On real processes, three nodes with signers were killed and lost `data/evidence`: none had the proof before the fix, and all three after it.
- **Open:** a copy that stays unwritable on every holder (`signer/remote.KnownIssueConvictionOutlivesUncopiedProof`). Waiting for the copy would close that, and was rejected without a trial:
  a node runs with a read-only or full key directory, and more than `f` such nodes would then convict nobody and [lose rounds](unwritable-proof-stalls.md), with no disk lost at all.
