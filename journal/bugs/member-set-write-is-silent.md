# A failed write of `member.set` was not logged

**Found by** a model testing a node with a signer and a read-only directory. The node voted across a handover without the file that pins it, and logged nothing.

**Cause.** `saveSetNumber` discarded the error, because each sync retries it.

**Fix.** The node logs the first of consecutive failures. It still votes without the file.

**Test.** `handoverlog.FailedSetNumberWriteIsReportedOnce`.
