# A refetched certificate was never evidence

**Found by** a model testing the core. After a partition a node fetched missed batches from a liar, which had added its commit vote to them. The liar then sent everyone a skip vote for such a round, and nobody accused it.

**Cause.** The back-fill stores only leader certificates, and the evidence machine read only round certificates.

**Fix.** For a round without a commit or skip certificate the machine also reads the leader certificate, and always that of a handover. After a refetch within the last day of batches it compares
its announced votes again and rereads its peers' claims, at most every 3 s.

Passing each refetched certificate to the machine was rejected. It would be announced as late, and a day of them would displace the accepted statements. A long gap is also stored before its signatures are checked.

**Tests.** `evidence.RefetchedCertificateIsEvidence`, `node.RefetchedBatchCountsAsRoundCertificate`.

**Cost.** A search of the archive for a claim about a round without a certificate, and the repeated claims during a refetch.
