# `check` ignored a directory of a node with a signer

Found by a model testing signers. `check` passed such a node although the directory of its `vote_log_file` was missing or read-only, so that it could store neither `member.set` nor `votes.log.proofs`.

**Cause.** The directory was checked only where it holds a vote log.

**Fix.** It is checked for every node.

**Test.** `node.CheckOfNodeWithSignerNeedsDirectoryOfSetNumberFile`.
