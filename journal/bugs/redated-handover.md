# A handover with a forged time bypassed `member.set`

Found by a model testing restores. Holders of retired keys replayed the public rotation requests, so their own, new handover led to the genuine next set.
A restored member with a current `member.set` then skipped a round of that set in which it had committed, and three nodes held a proof against it.

**Causes.** Two rules trusted the handover's time.

- A signer took a receipt or round reports from the retired set, and kept that horizon across a handover that seemed later than its start.
- Retired keys keep their links for 24 periods from that time. A node with local keys counted their unsigned replies for the new set.

**Fix.** A signer takes no horizon in a set below `member.set`, and takes every such set to have ended before its start.
The first attempt still counted round reports there. They became a floor, which confirmed the log, and the member was accused again.
A node with an unconfirmed log drops a recovery reply unless the link's key is that of the latest or the named set. A shorter grace period would have left a race with the closing of the links.

**What remains.** Without a current `member.set`, the [known limit](retired-keys-horizon.md) reaches into the next set in this way.

**Tests.** `guard.RedatedHandoverCarriesNoHorizonFromRetiredSet`, `node.UnconfirmedNodeTakesRepliesOnlyFromCurrentKeys`, `transport.AdmitFrameSeesKeyOfLink`.

**Cost.** A node that is still unconfirmed at a handover can wait up to 24 periods for the members that rotated.
