# With a checkpoint file, an old conviction ended every watch

Found by a model testing the clients.

- **How it showed:** each honest node gave an "invalid answer", and `evidence` printed no list.
- **Cause:** nodes serve proofs of member sets that a store from a checkpoint lacks.
- **Fix:** a proof that claims such a set is skipped. The checkpoint's own header, not a node, tells which convictions are that old; `evidence` names those members, and still exits with 1 for any other without a proof.
- **Rejected:** skipping every proof of an unknown member set.
- **Test:** `client.ProofBeforeCheckpointIsNoInvalidAnswer`.
- **Cost:** none. A false claim only withholds a proof, which a node can do anyway.
