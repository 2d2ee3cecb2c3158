# A reinstated member's claims went unread for minutes

**Found by** a model testing 40 members. A conflict with one half at a reinstated member was not proved within 10 s.

**Cause.** Nodes do not poll an accused peer, so its requests for a poll back off to 512 s. The reinstatement resumed the exchange only at the nodes that sample it.

**Fix.** The end of an accusation queues the exchange with that peer.

**Test.** `evidence.ReinstatedPeerOutsideTheSampleIsPolledAtOnce`.

**Cost.** One frame from each node for each reinstatement.
