# A cancelled `recover` marks an intact vote log as lost

Found by a model testing `recover`.

**How it showed.** Two of four members had once recreated their logs, and had voted since. A later `recover` was cancelled by a reboot, and both reported `vote_log_lost`.

**Cause.** The floor of a recreated log counted as "lost before this `recover`", although it stays after the log has voted. That test existed because a repeated `recover` moved `risk_sequence`, which otherwise shows the loss.

**Fix.** A repetition keeps `risk_sequence`. The floor counts only until the log's next prepare or commit vote, for logs of earlier releases. That also keeps a log with a higher floor lost after two cancelled runs.

**Test.** `signer.CancelledRiskRestoresStateBeforeIt`.

**Cost.** None. The superblock needs no further field.

## A second `recover` after a rollback

Found by a model reading this fix, and reproduced in a test of the signer.

**Cause.** A log that was rolled back and recovered accounts for the rounds before its next prepare vote only through `risk_sequence`. A second `recover` overwrote that, and a reboot then cleared it.
A node that downloaded certificates with its forgotten votes reported `vote_log_lost`, and so needed `q` voting members. An earlier repair had covered only a lost log.

**Fix.** A further `recover` first raises the floor to those rounds, whatever the earlier one had accepted. The log refused new votes there already.

**Tests.** `signer.CancelledRiskKeepsEarlierRollbackAccepted` and `signer.CancelledRiskKeepsEarlierLossAccepted`.
