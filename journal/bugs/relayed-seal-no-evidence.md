# A relayed or cited seal was no evidence unless the node acted on it

Found by a model reading the evidence intake.

- **How it showed:** in a unit test, a second seal that arrived in `RelayedSeals` or a `Citation` gave no proof.
- **Cause:** the evidence machine took neither message.
- **Fix:** it takes their seals as it takes that of an anchor.
- **Test:** `evidence.SealCitedInAnAnchorOrProposalIsAStatement`.
- **Cost:** one signature check for each such seal that the node does not hold, within the sender's quota.
