# A floor in a forged member set confirmed the log for the genuine one

Found by a model testing restores. Holders of retired keys led a restored member into their own set 1 and gave it a horizon. After its `data/` was deleted, it skipped a round of the genuine set 1 in which it had committed.

**Cause.** A floor names its set only by number.

**Fix.** The marker holds the hash of the floor's set. If the trust store has another set under that number, the log is unconfirmed until a new horizon.

A current `member.set` also [excludes the forged set](forged-history-kept.md).

**What remains.** A node without that file that voted in the forged set waits for that set's handover at every start: `consensus.KnownIssueVoteInForgedSetBlocksRestoration`.
Skipping such certificates (reasoned, not built) would equally skip the genuine ones of a node that is being shown the forgery.

**Test.** `guard.FloorConfirmsLogOnlyForItsOwnMemberSet`. **Cost.** 32 bytes in the marker.

**Later.** [Log nonces](../decisions/log-nonces.md) now cover this case.
