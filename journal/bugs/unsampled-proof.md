# A proof stayed at a holder that no honest node sampled

- **Found by** a model comparing the promises of two releases.
- **Cause:** a node read proofs only from its sample.
- **Fix:** 5 s after a new proof or link, the holder sends a notice to each peer whose poll it lacks, and that peer reads the log to its end. The notice is an empty page, on which earlier releases read nothing.
  A rotating sample was rejected, because a healthy cluster would send frames.
- **Test:** `evidence.ProofOfUnsampledNodeSpreads`.
- **Cost:** up to a notice, a poll and a redundant page for each peer in 5 s, while new proofs arrive.
