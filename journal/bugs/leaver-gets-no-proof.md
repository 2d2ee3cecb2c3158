# A leaver's last final entries had no proof

Found by a model following the manual.

- **How it showed:** after its firm had left, a gateway answered `entry-not-found` without end for the proofs of its last entries.
- **Cause:** a proof ends at a sealed descriptor at least `seal_lag + 2` batches later, and the leaver reads nothing after its handover.
- **Fix:** it asks its peers for the proof, with the new route `GET proofs/N`, and verifies that. Peers answer only former members, for batches up to their handover.
- **Rejected:** letting it read further batches, whose entries it should not see, and of which any number can be void.
- **Test:** `gateway.FormerMemberProvesItsLastEntries`, which includes a peer that answers with a proof without links.
- **Cost:** it needs one upgraded peer. Former members can make a gateway read 20 stored batches a second.
