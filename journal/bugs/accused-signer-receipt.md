# The signer of an accused, distant member never recovered from a lost vote log

Found by a model testing slow paths.

- **How it showed:** at a round trip of 0.5 s the member did not vote again, although a quorum of others did.
- **Cause:** such a signer needs a receipt. Its node's stamp root came too late for the coordinator, and peers ignored an accused member's requests to carry it.
- **Fix:** they carry it in one batch of 16, without an audit.
- **Test:** `node.RootOfAccusedMemberIsCarried`.
- **Cost:** 99 accused members can cause about six replies at each node in a batch.
