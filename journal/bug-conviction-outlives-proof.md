# A conviction survived the rollback of the data directories, and its proof did not

- **Found by** the simulator, with seed 4565. Both honest holders of a proof were paused before the third member had it, and then restarted on old data directories.
- **Cause:** the vote log beside the keys restores the latest batches, and with them the conviction. The proof was only in the data directory.
- **Fix:** each replacement of `evidence/proofs` also writes `votes.log.proofs`, which a start merges. The lab's disk faults delete it, so that they still test the fetch from peers.
- **Tests:** `sim.ProofSurvivesRollbackOfEveryDataDirectory`, `node.ProofSurvivesItsLossInEveryDataDirectory`.
- **Cost:** two more syncs before a proof is served.
- **Limits:** a failed write of the copy is only logged, because a read-only or full key directory would otherwise stop convictions. The node of a remote signer has no second directory, and so no copy. Both stay open: `signer/remote.KnownIssueConvictionOutlivesUncopiedProof`, which deletes the evidence directories and restarts the signers, which hold shared proofs in memory. A durable copy at the signer was not attempted.
