# A standby did not learn of its holder's fork

Found by a model reading the signer.

- **How it showed:** the holder halted on a fork, and its standby went on without knowing of it, ready to take the lease.
- **Cause:** a fork spread only over links.
- **Fix:** a halted node publishes the two certificates through the signer, and the member's other nodes verify them like those of a peer.
- **Test:** `signer/remote.StandbyHaltsOnForkThatOnlyHolderHasSeen`.
- **Cost:** none. A fork that retired keys could explain still needs the word of linked peers.
