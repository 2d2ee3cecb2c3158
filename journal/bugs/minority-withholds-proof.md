# After a day without a batch, a minority withholds its proofs

Found by a model that compared the documents with earlier promises. Open.

**Symptom.** A node with at most `f` links serves a proof only to requests with `Prefer: provisional`, and sends no event.

**Cause.** It may lack the headers that expired the proof's keys, and expired keys may have leaked.

**No fix.** The node has the same inputs whether the network has stalled or has gone on without it, and in the second case an ordinary answer could accuse an honest member.

**Test.** `evidence.KnownIssueMinorityWithholdsProofAfterADay`.
