# With a checkpoint file, `evidence` blamed honest nodes

Found by a model testing the fixes to the clients.

- **How it showed:** it exited with 1 and said that no node had presented a proof that every node had presented.
- **Cause:** the member equivocated just before the checkpoint's handover, and was convicted after it. The client skipped the proof as too old, but excused only the convictions in the checkpoint's header.
- **Fix:** it also excuses a convicted member against which a node presents a proof of an earlier member set, unless that member was reinstated since. Standard error names the member.
- **Test:** `client.ConvictionAfterCheckpointWithEarlierProof`.
- **Cost:** the claim cannot be verified from the checkpoint. If no node is honest, a false one gives exit status 0, but the member is still named as convicted.
