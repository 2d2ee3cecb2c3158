# A compromised node confirms its firm's former signer

Noted by a model while it built [log nonces](../decisions/log-nonces.md), and reproduced by a model testing signers on real processes.

**How it showed.** A signer was replaced, and later started again on the same boot. A node without member keys announced that signer's log nonce to the peers,
whose reports then confirmed its stale log. It signed a second seal, and the member was accused.

**Cause.** An announcement was authenticated only by its link, and any signer signs a handshake.

**Fix.** An announcement that replaces a record carries the identity key's signature of the member set, the receiver, the nonce and the receiver's token.
A remote signer gives it only for its own nonce, with a confirmed log. Peers cannot tell who has a remote signer, so every member signs.

**Tests.** `guard.OnlyConfirmedSignerSignsRecordReplacement`, `sim.UnsignedAnnouncementReplacesNoRecord`, and the mutation in `restart.ModelFindsForkWithoutEachRule`.

**Cost.** A new peer and signer protocol, and one signature for each replaced record. A joiner that has rebooted replaces records only after its handover.
