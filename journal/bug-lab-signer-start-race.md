# The lab's signer failed to start now and then

Found by a CI run on a loaded host: `standby-on-both-sides` ended before its timeline, because a signer found "no history".

**Cause.** The signer compares its vote log with its nodes' histories if their directories exist. A node that starts at the same time creates its directory before its file.

**Fix.** A directory without a file counts as no history. **Test.** `member.SignerIgnoresHistoryDirectoryUntilItHasAFile`.
