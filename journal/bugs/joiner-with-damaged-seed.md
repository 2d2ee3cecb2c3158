# A joiner with a damaged `vote_seed` signed its readiness

Found by a model testing the operator's tools. The joiner passed `check`, and could not vote once admitted.

**Cause.** A joiner did not know the record that the change admits, and readiness uses only the identity key.

**Fix.** The query carries a CRC-32 of that record's owner key and one of its online keys, because its 47 bytes have no room for the keys.
The node or its signer compares them with its keys and its vote log. If a joiner declines, the member sends the query of earlier releases,
which an upgraded joiner compares with the `member.json` beside its key file, and declines without one. `check` compares with that file too.

**Limits.** Queries are unsigned, so a liar that guesses the checksums of a broken joiner still gets its readiness. A node or signer of an earlier release checks nothing.

**Tests.** `node.JoinerWithDamagedVoteSeedSignsNoReadiness`, `signer/remote.JoiningSignerSignsReadinessOnlyIfItCanVote`.

**Cost.** A declined query is followed by a second. A waiting signer reads its vote log for each.
