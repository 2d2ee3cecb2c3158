# A restarted leaver's gateway never answered for some proofs

Found by a model testing upgrades.

- **How it showed:** a request for the proof of an entry four batches before the handover got no answer in 30 s, with `wait=5s`.
- **Cause:** before the restart, the gateway had applied the descriptor's batch under a certificate after the handover. Afterwards its node reports only the handover, and the request waited for that certificate without a limit.
- **Fix:** the wait for a certificate that the node has not reported ends with `wait`, or at once for a former member, which then asks its peers.
- **Test:** `gateway.RestartedFormerMemberProvesItsLastEntries`.
- **Cost:** none.
