# `recover` refused a restored member that had joined or rotated twice

Found by a model reading the recovery code. Before its first start, such a member has no handovers, so no known member set lists its keys.
`recover` now accepts the same key files as `run`. It needs no member id, and still refuses the vote log of another network.

Test: `cli.RecoverAcceptsKeysOfAnUnknownMemberSet`.
