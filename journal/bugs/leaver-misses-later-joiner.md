# A leaver never reached a later joiner

Found by a model testing the evidence fixes. One half of a conflict was at a leaver, and the other at a member that a later handover admitted. No member had a proof after 90 s.

- **Cause:** the receivers were those of the leaver's last member set. The later handovers only authenticated addresses.
- **Fix:** each later handover adds its joiners to the receivers, up to 4,096 in all, and to the sources of directories. None removes a receiver, because leaked retired keys can forge it.
  The claim readers start independently of the uploads, whose passes can be a minute apart.
- **Tests:** `node.LaterHandoversAddReceiversAndRemoveNone`, `node.LaterJoinersAreBounded`, `node.DepartedMemberQueriesLaterJoinerDuringUploadBackoff`.
- **Cost:** a later joiner gets the same queries and uploads as any member.
- **Open:** a forged successor of the leaver's last member set hides the real one, and so its joiners (`node.KnownIssueForgedHandoverHidesJoinerFromLeaver`).
  The leaver cannot tell the two apart. Following every branch was not tried: a forger can fill any bound on their number. [A later fix](leaver-halves-late-or-hidden.md) bounds them for each source.
