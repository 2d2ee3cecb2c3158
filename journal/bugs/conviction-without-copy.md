# A conviction could outlive its proof

**Found** by a model testing the proofs' durability, and listed as a known issue since.

**Symptom.** If no node could write `votes.log.proofs`, members still convicted. After the loss of their data directories the vote logs restored the conviction, and nobody had its proof.

**Cause.** The copy was replaced through a new file, which needs free space and a writable directory. The vote log needs neither, so waiting for the copy would have stopped convictions where votes continue.

**Fix.** Each start gives the copy a reserve of zeros, and new proofs are written into that in place. A proof counts as durable only once both files have it, also at a start.
The file is replaced only to drop deleted proofs or to renew the reserve, and that may fail. The released format is the same file without a reserve.

**Not built.** Two slots that are overwritten in turn would rewrite all proofs for each new one. Refusing to start without the copy would stop a node with a full disk, which can vote.

**Cost.** 150 KiB and one synced write at the first start, at 300 members. A node that cannot write the copy serves and prepares no proof that it lacks, and reports `vote_log_full`.

**Tests.** `proofs.EngineGetsNoProofThatItsCopyLacksAlsoAfterARestart`, `evidencelog.ProofCopyTakesAProofAgainstEachMemberWithoutANewFile`.
