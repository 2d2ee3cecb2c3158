# Statements in eight kinds of message were never compared

**Found** by a model testing the evidence on real nodes: a vote in a group sum or a turnout sum, and a seal in an audit response. It named the anchor bundle from reading.

**Symptom.** Every honest node received both halves of a conflict, and none had a proof 25 s later.

**Cause.** Two lists of message types were kept by hand, one to admit a message and one to take its statements. Both lacked those four.
A test that marks every signature of every message type then found more: the recovery reply, the proof offer, the history response, the directory, the proofs in a proposal and the proposal in a chain.
A cited seal was also dropped if it preceded the header of its batch.

**Fix.** `ListCarried` is the one list, and the test fails for any signature that it omits, unless that is named as one that conflicts with nothing.
The back-fill reports only the certificates that the archive did not store, because a refetch has millions.
A recovery reply returns the member's own statement unverified, so that one is skipped: an invalid one from a compromised node would make the honest sender an offender.

| Cost that had kept sums out | Answer |
| --- | --- |
| An honest collector sends more than 4 sums about a round. | A sum that contains three unverified ones is checked and replaces them. Checks no longer throttle a sender; beyond its share they are skipped. |
| A failed round costs a pairing and a claim for each sum. | Sums are announced unverified, like single votes, and all for one statement share a claim with the union of their signers. A claim is only a hint. |
| 24 aggregators send every node the turnout. | One check replaces equal sums by one entry. |

**Rejected, by reasoning.** Replacing a sum by an unverified superset lets a liar send a valid sum and then a forged one. Replacing verified or announced sums lets a series of supersets postpone the claim.
Verifying each sum before its claim lets a liar delay that check with its other sums.

**Cost.** In `HonestCollectorsOfSixSitesAreNeitherThrottledNorExpelled`, 15 collectors with 9 uncovered sums each cost 15 pairings a round. By calculation a collector at 300 members stores about 26 more entries a slot.
In a stall every node announces the turnout's sum once, which is a frame for each pair of members. After a refetch from three peers, the two spare copies are verified and announced if they have further signers. None of this was timed at 300 members.

**Tests.** `evidence.EveryStatementOfEveryMessageTypeIsListed`, `evidence.VoteInAnyMessageIsProved`, which replaces the test that required no proof, `evidence.SealInAnyMessageIsProvedAlsoBeforeItsHeader`, `evidence.ForgedSupersetReplacesNoValidSum`, `replica.CertificatesThatTheArchiveDoesNotStoreAreReported`.
