# The settlement examples exited after one failed request

Found by a model testing both client libraries.

- **How it showed:** they exited at the start if a request for handovers failed at each node.
- **Cause:** verifying a stored seal needs the handovers, and was tried once.
- **Fix:** they wait for a node, and verify again.
- **Test:** `settlement.StoredSealWaitsForHandovers`, and its twin in `ledger.test.ts`.
- **Cost:** none.
