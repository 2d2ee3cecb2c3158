# A joiner with another member's vote log signed its readiness

Found by a model testing the operator's commands.

**Symptom.** A firm replaced its owner key and kept `vote_log_file`. `check` passed, the change took effect, and the node then exited.

**Cause.** A node learned its owner key only from a member set, so it compared the log with that key only after its admission.

**Fix.** A waiting node, a signer and `check` take the owner key from the `member.json` beside `key_file`. Refusing every log of a known owner would also refuse a firm that rejoins with its owner key. Without that file, the [readiness query](joiner-with-damaged-seed.md) identifies the owner key.

**Test.** `node.JoinerRefusesVoteLogOfAnotherOwner`, `node.JoinerWithoutMemberFileRefusesVoteLogOfAnotherOwner`, `signer/remote.JoiningSignerRefusesVoteLogOfAnotherOwner`.

**Cost.** One more file is read at the start.
