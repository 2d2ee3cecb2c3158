# A joiner's signer without a vote log signs its readiness

Open. Found by a model testing member changes: three of four members ran, and admitted a fifth whose remote signer had the key file but no `votes.log`.
No batch followed in the 30 s after the handover. The three reported `no_quorum`, and the joiner `vote_log_lost`. With the log, or with local keys, batches continued.

**Cause.** `Keyring.SignReadiness` does not check the log, which the guard opens only once admitted. A lost log then needs a receipt, which needs a quorum that includes the joiner.

**Possible fixes, not built.** Refuse the readiness while the log is lost, or accept round reports for a lost log if the member was admitted since the signer's start.

**Test.** `TestKnownIssueJoiningSignerWithoutVoteLogSignsReadiness` shows that the guard signs the readiness and then refuses a horizon, despite three round reports.
