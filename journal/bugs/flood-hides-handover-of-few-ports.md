# A flood hid a handover from a node that reached few honest ports

Found by a model fixing [the comparison of handovers](first-handover-wins.md), as its remainder. A model testing that fix found the second symptom by reading.

**Symptoms.**

- A node without its latest `member.set` reached holders of retired keys and at most `f` honest ports, whose pages a flood suppressed. After 10 s it opened its links, and served the forgers' batches.
- A liar that was the node's only bootstrap address held its start for good if the honest members had moved.

**Cause.** A flooded honest port and a liar that withholds its page give the same answers: a valid certificate, and no handover. The waiting node had no peer port, so members that had moved could not reach it.
It therefore had to choose between the two faults by counting the ports.

**Fix.** The node never starts while it lacks a handover whose valid certificate a port has shown, with [one later exception](wait-for-handover-holds-starts.md). After 10 s it gets that handover in three further ways, none of which needs the liar:

- It asks every member.
- It opens its peer port for queries only, and asks each caller that claims a later member set. Members call so while they have no link to it. Their pages are staged and compared like all others, so a forger that calls gains nothing over one that links.
- It completes the certificate with the set that it names, from its own candidates or a source's page. A liar can be the only holder of an authentic certificate, if an outage follows that commit. The honest signers, over `f`, have stored the set.
  Without this, that liar would keep the whole network from starting. The result passes the check of `member.set` and the next comparison, like a page.

**Rejected (reasoned, not built): start with the certificate pinned like `member.set`.** Only the first missing certificate can be verified. Forgers would supply that authentic handover, and forge the next one.
A pinned node also takes no part in the retired set, so the liar with the only certificate would stall the network just the same.

**Tests.** `node.EmptyNodeOpensNoLinkUntilFloodedPortSuppliesHandover` has its first form again, with one honest port. It and `node.LiarThatWithholdsHandoverDoesNotPreventStart`, which now has a moved member and the liar as the bootstrap address, fail without the fix.
The latter had no honest member before, and so required a start on the very inputs of the flood.
`node.LiarThatAloneHoldsHandoverDoesNotPreventStart`, `members.WithheldHandoverIsCompletedFromNamedSet` and `members.OffersAreBoundedByHost` cover the new paths.
On real processes, with two forgers and a proxy that suppressed the honest port's pages, an empty node served forged batches before the fix, and none after it (one run each).
With a liar as the only holder, 4 and 7 members resumed after 29 and 23 s, against 15 s before. Two earlier forms of that check stalled: they had rolled back the signers' vote logs too, which then reported `vote_log_lost`.

**Cost.** A node whose honest peers have all moved voted after 22 s beside such a liar. One liar holds the start of a node that can dial no holder of the handover, at a known address or at a caller's, although links from those members would work: `node.KnownIssueLiarHoldsStartWithoutRouteToHonestPort`.
The log names the liar's address and the remedy. That stall replaces the wrong answer. If every honest copy of a [named set is lost](lost-named-set-stops-batches.md), a liar can hold starts likewise, until its address is blocked.
