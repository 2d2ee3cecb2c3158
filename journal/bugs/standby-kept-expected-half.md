# A standby kept the expected half of a conflict

Found by a model testing the evidence fixes. A node held a liar's commit vote, and lost the lease. The liar's skip vote of that round then proved nothing until the lease returned.

- **Cause:** a standby passed on only its announced statements. An expected one is sent only in answer to a claim, and a standby read none.
- **Fix:** the holder publishes the latest 64 claims of each member, its own included, with a running count. The standby uploads the answers to the claimant, as a leaver does.
  If the count shows a gap, it reads that claimant's log by query, so a flood hides nothing.
- **Same mistake elsewhere:** that query omitted the proposals and seals that spread by gossip. It now lists them too.
- **Rejected:** regular queries by every standby. At 300 members they would exceed a node's 8 queries a second, unless proofs waited 40 s.
  Passing the answers to the holder: false claims could make it store and announce a day of certificates.
- **Tests:** `signer/remote.UnannouncedHalfOnStandbyIsProved`, `node.StandbyQueriesAllClaimsAfterAGap`, `evidence.ClaimsQueryListsGossipedProposalOnce`.
- **Cost:** nothing is sent in a healthy cluster. At 300 members the claims take up to 2 MB in the signer (computed). In a flood, the standbys' queries compete with the others for a node's rate limit.
  The standby must reach the claimant's peer port, and a claimant of commit 4b3e426 or earlier takes the upload only once it is upgraded.
