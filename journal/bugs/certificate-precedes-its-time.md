# With a long period, certificates appeared before their time

Found by a model testing timing across the accepted parameters.

**Symptom.** With a period of 10 s, 5 of 6 certificates arrived up to 3.8 s before their certified time, with one clock for all.

**Cause.** The turnout tracker gets each vote when it is signed. It started a sample at the prepare certificate, and a second later sent the held commit vote to 24 aggregators, whose engines formed the certificate.

**Fix.** The tracker ignores prepare certificates, and sends or adds a commit vote only once it has the commit certificate of that statement.

**Rejected.** Giving it only released votes: the vote of a slow member is never released, and the tracker exists to count that.

**Test.** `turnout.TestHeldCommitVoteIsNeverSent`.
