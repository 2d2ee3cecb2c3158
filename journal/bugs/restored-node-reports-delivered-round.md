# A restored node reports a round as leaderless whose certificate it has delivered

Found by a model checking recorded histories against the promises. Open.

- **Symptom.** A node is restored from a backup, and reaches no peer for four periods. `GET /v1/rounds/R` for its first undecided round answers `leaderless` with `final: false`, although it served that round's certificate before the restore. The batch itself gets 503.
- **Cause.** A node without a quorum reports its round as leaderless, also before it has caught up since its start.
- **Why no rule helps (reasoned, not built).** After a restore of its whole disk, the node has the inputs of an intact one that has restarted without a quorum, and that one must report its round as leaderless. Answering 503 until it has caught up would end those reports after every power loss that leaves no quorum.
  Answering 503 only with a lost vote log would narrow it, and was not attempted: the report is not final, and a client must already expect a certificate for that round.
- **Test.** `node.KnownIssueRestoredNodeReportsDeliveredRoundLeaderless`.
