# A signer's intact vote log counted as lost

Found by models testing the signer and the operator's tools. A member that had rotated twice moved to a signer, reported `vote_log_lost`, and a network that needed it stayed stalled.

A signer opens its log only once a member set lists its keys. The node took the grant first and sent the handovers afterwards, so it kept the summary of no log,
which its own certified votes contradicted. It now takes a second grant after sending handovers, at the cost of one call.

Test: `cli.SignerWithoutHandoversKeepsItsVoteLog`.
