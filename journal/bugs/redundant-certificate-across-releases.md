# A peer of commit 0fbfac0 never got a redundant certificate

Found by a model testing the evidence fixes. A conflict between such a certificate and a vote at that peer was proved only after its upgrade.

- **Cause:** the node sent the claim, but its search for the requested signature omitted the redundant certificates.
- **Fix:** the search includes them. It serves only verified ones.
- **Test:** `evidence.PeerOfVersion1GetsRedundantCertificate`.
- **Cost:** at most one check of each requested certificate, within that peer's quota.
