# A proof stayed at a member that had left during a partition

**Found by** a model testing the core. A member built a proof while it was partitioned across its own departure. No other node had it 45 s after the heal.

**Cause.** Evidence travelled only on links, and a member that has left has none after 24 periods.

**Fix.** Its node uploads its proofs and announced statements to the peer port of every member, until each has confirmed them or for a day. They verify by themselves, so the upload is unauthenticated,
shares the rate of queries, and ends at its first invalid signature.

Keeping the link was rejected, because retired keys would keep their access. So was a notice that makes the member fetch the evidence, which would let anyone make a node dial out.

**Tests.** `node.DepartedMemberTransfersItsProof`, `evidence.TransfersCarryProofsAndHalvesWithoutALink`, `evidence.ForgedTransferCostsOneCheckAndAccusesNobody`.

**Cost.** Anonymous callers can cause 8 failed checks and 1,024 archive lookups a second, and hold about 12 MiB, as computed. Only upgraded nodes take an upload.
