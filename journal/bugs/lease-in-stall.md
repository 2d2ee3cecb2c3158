# Standbys kept a connected quorum from forming

Found by a model testing the remote signer.

- **How it showed:** after a partition of over 15 s, or once all first nodes were killed, firms with standbys formed no links. Two signers that
  alternated in step never had their two connected nodes as holders. From 15 s into a stall, a firm reported no leaderless round.
- **Cause:** every stall passed the lease, whatever the standby could reach. A standby's address was unknown to everyone until it had a link.
- **Fix:** a standby answers queries, and each node names its member's other nodes on request. In a stall the nodes report whom they reach, and
  the signer [compares the reports](../../docs/guides/signer.md#the-lease). Holders that lack links query the addresses that they learned as standbys.
- **Rejected:** counting only holders as reached, because two standbys that a quorum needs would each wait for the other. Passing to any node
  that reaches more, because without a quorum a new holder never becomes current, and so serves less than the old one.
- **Tests:** `signer/remote.LeasesThatStartInStepFormQuorum` forces the timing that the reproduction met only now and then. Also `StallMovesLeaseByReach`,
  `HealDoesNotMoveLeaseBeforeRoundsCanResume` and `StandbysOfAllMembersFindEachOther`.
- **Cost:** a standby queries each known node about once a minute. In a stall each node of such a firm sends up to 100 queries a second to members without a link.
- **Limit:** the learned addresses are in memory. Standbys that all start while no first node runs need `bootstrap_addresses`.
