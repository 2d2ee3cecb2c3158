# One node hid a conviction behind a reinstated proof

Found by a model testing the clients.

- **How it showed:** `evidence --member` printed "reinstated since" for a member that was convicted again.
- **Cause:** `GetEvidence` returned the first valid proof.
- **Fix:** it asks all nodes, and returns the proof of the latest member set. The TypeScript client fetches no evidence.
- **Rejected:** asking on only after a reinstated proof: a client that lacks the handover cannot tell.
- **Test:** `client.ReinstatedProofHidesNoLaterOne`.
- **Cost:** a silent node delays the call by its timeout.
