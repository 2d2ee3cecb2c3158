# The voting state machine

Decisions taken while turning the voting rules into code. They were reasoned, then checked in the simulator; none was timed
unless it says so.

## Level-triggered rules

A handler only records a message. `Advance` then evaluates every rule against the whole state. The alternative, a transition in
each handler, needs a case for every arrival order (proposal before the skip certificate that justifies it, certificate before its
header, anchor before its round). With one evaluation the order does not matter, and a late member that finds a prepare and a commit
certificate in one batch of events verifies only the second.

## The conflict rules live in the signer alone

The engine asks, the signer refuses. Keeping a second copy in the engine would let a mutation of either go unnoticed.

## A second bitmap in the header

The coordinator order leaves out the members that were convicted when the epoch began. A node that jumps into the middle of an epoch
does not have the header that ended the previous one. Three options:

| Option | Cost |
| --- | --- |
| Filter by the head's convicted bitmap | Each conviction shifts every position, so a coordinator that chooses convictions chooses its successor. |
| Send the previous epoch's last certificate with every catch-up and log record | One more pairing check and 600 bytes in each. |
| **Store `Excluded` and `EpochStart` in the header** | 48 bytes; a certificate has 596. |

`EpochStart` is also what lets a new member set change the epoch length.

## Skip certificates would accumulate

A new header needs a skip certificate for every round since its parent. While clocks disagree, a connected quorum skips a round every
2 s: 43,000 certificates a day, each a pairing check for a node that catches up. Every 64th such round now repeats the committed head.
A repeat checks no clock, so it succeeds, and its prepare certificate is a new base under the unchanged prepare rule.

## What a vote log record carries

The certificate on which the member entered its round is not enough. After a power loss everywhere, the archives may lack the last
batches, and a member that had jumped ahead has lost its history frontier too. If a faulty coordinator arranged that for every honest
voter, nobody could compute the next history root. So prepare, skip and proposal records carry the last `seal_lag` leader certificates and
the frontier. They still fit one 4 KiB block at 300 members.

## Recovery replies carry no certificate and no signature

The link authenticates the replier and the nonce shows freshness. The reply only claims a round, and counts once the asker has reached
that round through verified certificates. That is the same horizon, without 299 signature checks at each start. Only the answer that
reveals a second process is signed, because it passes through an untrusted peer.

## Unsolicited certificates

99 members that each send one invalid certificate to each of 201 others cause 20,000 pairing checks, about 0.6 s of 32 cores. A certificate is
therefore verified only if its sender collects such votes or was asked. From anyone else it counts as a claim of progress, and claims are followed
up at two peers per 25 ms.
