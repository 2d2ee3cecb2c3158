# An application stayed on a late stream

Found by a model testing the clients.

- **How it showed:** after one restart of its own node, it got each certificate 1.5 s late from a partner, and all its batches ended void.
- **Cause:** a watch measured only a stream's rate.
- **Fix:** it also sums its waits for batches that other answers have shown to exist, and leaves at the stall timeout. Away from the first node, it polls the others for their latest batch.
- **Rejected:** comparing with the local wall clock, which may be wrong.
- **Test:** `client.WatchLeavesLateStream`, `verifier/test/client.test.ts`.
- **Cost:** one request every four periods for a watch that has failed over.
