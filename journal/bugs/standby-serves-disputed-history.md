# A standby served a history that its lease holder knew to be disputed

Found by a model testing [the comparison of handovers](first-handover-wins.md).

**Symptom.** A node and its standby held a handover that retired keys had forged. The node stopped serving once it had linked to the current members. The standby went on serving the forged batches.

**Cause.** Digests of handovers travel on links, and a standby has none.

**Fix.** The holder publishes its digest, and whether that is disputed, on a page at the signer. A standby reports `history_disputed` while the latest such page is disputed, or has another digest than its own. That also covers a standby that was misled alone.
It applies a page only after it has read all of them, because those of ended sessions come first. It discards the page when it opens links itself.

A further model restarted the standby four times, and it served the forgery again. Each of its sessions had published an empty page, and the signer keeps four copies. Only a former holder publishes an empty page now, once.

**Tests.** `remote.StandbyWithForgedHandoverServesNoCertificate`, `members.StandbyFollowsLatestDigestOfHolder`. On real processes, a standby that had imported the forgery alone still served it after 40 s in 3 of 4 runs before the fix, and in 0 of 3 after it.

**Cost.** A standby with the authentic history serves nothing while its holder has a forged one, because it cannot tell which of the two is right.

**What remains.** A standby serves until it has first learned of a dispute: `node.KnownIssueIsolatedNodeTrustsForgedHandover`.

**A stale page ended a stored dispute.** A model killed a disputed node before it had published that. Its next process took its own earlier page for a holder's confirmation, and served the forgery.
A page now ends only a dispute that a page has begun in the same process (`members.PageOfEndedSessionResolvesNoStoredDispute`). The cost: a standby that restarts during a dispute serves no certificates until it has had links.

**A new holder ended a standby's dispute.** A model testing standbys let a third node of the firm, which had the same forgery and had been down during the dispute, take the lease without links. Its page said "undisputed", and the standby served the forgery again.
The page now also says whether [enough members](misled-member-ends-dispute.md) have confirmed the holder's digest, and only such a page ends a dispute (`members.HolderWithoutConfirmationResolvesNoDispute`). No release has that page.
