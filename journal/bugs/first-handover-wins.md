# A node trusted the first valid handover that reached it

Found by a model testing restores, as the remainder of [the forged history](forged-history-kept.md) and [the horizon from retired keys](retired-keys-horizon.md).

**Symptom.** A node without its latest `member.set` followed holders of retired keys although current members were reachable. After a forged handover to the real member set it voted there, and served the forgery for good if its peers had pruned the real handover's batch.

**Causes.**

- The node opened its links at once, and asked for handovers only while it lacked a quorum of them. Holders of retired keys that dialled first were such a quorum.
- A member set's hash does not cover its handover, so links and certificates worked with either handover, and nothing compared the two.

**Fix.**

- A node without a batch of the last minute asks 16 members and its bootstrap addresses before it opens a link, and stages their handovers together. A source that withholds a handover has no effect. Two valid handovers that conflict end the start, and neither is stored.
  This also gives a node that was offline its handovers before a [forged fork](lagging-fork-reporter.md) or [address](retired-key-moves-node.md) can reach it over a link.
- Linked members exchange a digest of all their handovers, which counts only under a current key. If over `f` members of the node's latest set differ, one of them is honest, and the node serves no certificates while that lasts. It reports no fork to its peers.

An earlier note rejected the second rule, because `f` liars and one misled node can then stop the others. They already could, through the misled node's back-fill, and across restarts.

**Faults of the first version,** which a model found on real processes:

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `f` liars and one retired key halted a node that was cut off across a handover, until its restart. | The dissent of a set that had since retired halted the engine for good. | The node keeps following and voting, and a later handover or an agreeing digest ends the dispute. | `members.LaterHandoverEndsDispute` |
| By reading, a leaked key's digest could count in the set that retired it. | Its key was checked before it waited in a queue. | A digest for a later set is dropped on arrival. | `node.EmptyNodeFetchesHandoverBeforeItsFirstLink` |
| 300 anonymous queries a second at each honest port let the forgers win 4 of 5 starts. | A declined query was not repeated. | It is repeated after a random delay of up to 100 ms, once there is a new handover to confirm: 0 of 8 starts. With a fixed 100 ms they still won 6 of 9, probably because that stayed out of phase with the port's tokens. Repeating always would delay by 10 s every first start behind proxies that accept and close. | `node.EmptyNodeRepeatsDeclinedQuery` |

**A flood still decided.** The repeats ended after 10 s, began only with a new handover, and stopped once the forgers' answers outnumbered the declines. Forgers that withheld every handover then linked first.
A port now answers a query for one handover's certificate without a rate limit: about 600 bytes, and no lock of the manager. The node compares each port whose pages it lacks by a binary search.
A contradicting certificate ends the start, and one that it lacks holds the start until a page gets through. That also covers the pages after the first 10 s.
A further model showed on real processes that one liar could then hold a start for good, with a real certificate, if the honest members had moved: they can offer their addresses only to an open port.
The node therefore started after 10 s unless over `f` members or most bootstrap addresses had shown one, which left [a wrong answer](flood-hides-handover-of-few-ports.md).
One slow port also paced every source's pages, and its search had no timeout: 44 s for 768 handovers. Each source now has its own pace, and a search ends after 10 s or one timeout (`members.SlowSourceDelaysNoOther`).
A deadline that any new handover extended let one liar hold a start for 10 s each, and one that only a majority extended ended a long fetch from one honest port in a retired set. A full page now extends it too, so a liar gains 10 s for 64 real handovers (`members.MinorityExtendsFetchOnlyWithFullPage`).
The first version also took a certificate that `member.set` refutes for a conflict, or completed it from a stored set (`members.RefusedCertificateNeitherConflictsNorIsAwaited`).
Tests: `node.FloodedPortRefutesForgedHandover`, `node.EmptyNodeOpensNoLinkUntilFloodedPortSuppliesHandover`, `transport.OnlyReadOnlyHandoverRequestsHaveNoRateLimit`, `members.ComparisonWithDecliningSourceFindsEachDifference`.
On four real processes whose ports each got up to 500 queries a second from the node's own address, 6 of 6 starts lacked the handovers before the fix, and none after it.
The cost: those starts took 6 to 37 s, and a node that has missed a handover has no API until it holds all of them.

**A start, takeover or handover forgot the dispute,** so the node served the forgery until its links had compared again, and for good if it had none.
The dispute is now stored in `handovers.disputed`, and ends only when [enough members](misled-member-ends-dispute.md) of the latest set agree, or a standby's undisputed holder does. An agreeing digest therefore gets a reply too.
A model then found that such a node still served the forgery at `/v1/handovers`, which it now refuses. A failed write of the file is [repeated](dispute-write-not-repeated.md).
Tests: `members.OnlyConfirmationResolvesDispute`, `node.NodeWithForgedHandoverToAuthenticSetServesNoCertificate`, `node.PeersResolveStoredDispute`.

**Rejected (reasoned, not built).**

| Option | Why not |
| --- | --- |
| Require the next set's first certificate with each handover | Past handovers have none stored, and it needs a format change. |
| Adopt the handovers of the dissenting members | They may be `f` liars and one misled node. |
| Sign nothing with a lost log until the operator supplies `member.set` | A backup from before the handover has that file, and is exposed as before. |
| Do not start while most ports decline | A flood without any key would then keep every restarted member out. |
| Do not start until some member answers | The forgers answer, and the first start of a network has nobody to ask. |
| After a vote in a forged set, skip the logged certificates of unknown sets | The forgers chose that vote's set number and round, and the signer signs nothing below them. The operator has to replace `member.set` anyway, and a new vote log is safe then. |

**What remains.** A node that reaches only the forgers has the inputs of an honest network with their history: `node.KnownIssueIsolatedNodeTrustsForgedHandover`, `consensus.KnownIssueEmptyMachineVotesInRetiredSet`, `consensus.KnownIssueVoteInForgedSetBlocksRestoration`.
A flood that keeps TCP connections from forming is such an isolation. A node that ran on behind a partition gets only the second rule. A standby gets the second [from its lease holder](standby-serves-disputed-history.md).

**Tests.** `node.EmptyNodeFetchesHandoverBeforeItsFirstLink`, `node.EmptyNodeDoesNotStartOnConflictingHandovers` and `node.NodeWithForgedHandoverToAuthenticSetServesNoCertificate` fail without the rules.
`members.OnlyOverAThirdOfLatestSetRefuteHandovers` guards the threshold.

**Cost.** Such a start takes up to 2 s longer if a sampled address hangs, and 10 s if half of the ports decline. One liar with a quorum of retired keys can refuse a start to a node that lacks their handover, until its operator imports from trusted nodes. One message of 58 bytes for each link and member set.
