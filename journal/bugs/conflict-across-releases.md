# A conflict was not proved during a rolling upgrade

**Found by** a model testing mixed releases. One prepare vote reached a node of commit 0fbfac0 and the other two upgraded nodes. There was no proof until the first had upgraded.

**Cause.** The decoder of version 1 frames discarded their claims and requests, and the node sent none.

**Fix.** A peer of version 1 requests the signature behind any claim that conflicts with a statement of its own. The node therefore needs no requests:
it sends claims of its logs and of each half that conflicts with the peer's claims, answers the requests, and fetches the finished proof.
It acknowledges only claims that it had room for, and both sides repeat theirs on a new link.

**Failed attempt.** Requesting a rewind for every frame beyond a gap also answered the peer's bare acknowledgements. The same gap is now reported once.

**Tests.** `evidence.PeerOfVersion1GetsEachUnexpectedStatement`, `PeerOfVersion1GetsTheOtherHalfOfItsClaim`, `ClaimsOfVersion1AreAcknowledgedOnlyWithoutAGap`.

**Cost.** Every such peer, and not only a sample, gets a claim of a failed round's proposal, in at most one frame every 4 s.
