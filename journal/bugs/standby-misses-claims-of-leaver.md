# A conflict between a standby's half and a leaver's went unproved

Found by a model testing the evidence fixes. A standby held a liar's commit vote, and a leaver its skip vote. No member had a proof after 40 s.

- **Cause:** the leaver uploads only to the holder of the lease, which discards a statement without a counterpart. The standby got only the claims that the holder read on its links.
- **Fix:** for a day, a standby reads each leaver's claims by query, and uploads its answers. The leaver then distributes the proof.
- **Test:** `node.StandbyQueriesClaimsOfDepartedMember`.
- **Cost:** a standby queries each leaver at an interval of 0.5 s for each member, so that all standbys stay within its rate limit. At 300 members, each page of claims takes 150 s (computed).
