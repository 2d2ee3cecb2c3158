# The wait for a certified handover let one liar hold three kinds of start

Found by a model testing [that wait](flood-hides-handover-of-few-ports.md) on real processes. Each start had worked before it.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A new standby never started, and took the lease, if the members had moved and a liar or a waiting joiner showed the certificate. | No member calls a standby, and it read its signer's handovers only after the wait. | The wait also takes those. The next pass compares them with all ports. | `remote.NewStandbyGetsWithheldHandoverFromSigner` |
| With an epoch under 20 s, a liar that rotated in each epoch and answered slowly held a start, although all honest ports answered. | At the end of each pass it showed a handover that was newer than the honest pages. | The wait ends once the latest fetched handover is dated after the start of the fetch, and within the last minute. | `members.HandoverDuringFetchEndsWait`, `OnlyRecentHandoverDuringFetchIsCurrent` |
| A restored node at a new address waited, although a leaver's page had the members' current addresses. | Address records were applied only after the wait. | After 10 s it also asks one signed address for each member of the fetched set. | `members.FetchAsksAddressesInPages`, `ListedSourcesKeepOneSignedAddressPerMember` |

The first test of each row fails without its fix. In one run each, the tester's scripts then started the node after 0.6, 21 and 12 s.

**Rejected for the second: ask the complete ports again, and end the wait without a further comparison.** Forgers could supply the one authentic handover that a flooded port has shown, and forge the next.

**Cost.** The second fix lets a node start without a handover that a port has shown, if another has happened since its start. The missing one is then under a minute old, as for a node that has a batch of the last minute and asks nobody.
A forged date does not help: the port whose certificate is awaited has been compared with the latest handover.
