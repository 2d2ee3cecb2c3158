# A joiner's signer without a vote log signed its readiness

Found by a model testing member changes: three of four members ran, and admitted a fifth whose remote signer had the key file but no `votes.log`.
No batch followed in the 30 s after the handover. The three reported `no_quorum`, and the joiner `vote_log_lost`. With the log, or with local keys, batches continued.

**Cause.** `Keyring.SignReadiness` did not check the log, which the guard opens only once admitted. A lost log then needs a receipt, which needs a quorum that includes the joiner.

**Fix.** The signer [declines](joiner-with-damaged-seed.md) while its log is lost. A log that `recover` has recreated counts as lost, because a reboot before the admission would cancel that.
A joiner with local keys still signs, because it takes its horizon from the old set.

**Test.** `signer/remote.JoiningSignerSignsReadinessOnlyIfItCanVote`.

**Cost.** Such a joiner's change stays pending until its operator supplies an unused log.
