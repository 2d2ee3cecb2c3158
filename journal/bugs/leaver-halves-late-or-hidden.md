# A leaver's half was late, hidden or never sent

**Found** by models testing the evidence of members that have left. The first two were listed as known issues.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With over 15 leavers, or with standbys, a proof took over 10 s. | Claims queries shared 8 a second with directories and uploads, so their senders slowed down. | They have their own limit of 512 a second, and are sent every 3 s. A caller that has all claims is answered without the machine. Beyond 8 a second, a page has 64 claims instead of 512. |
| A handover forged with leaked keys hid the real joiners. It could also redirect the uploads to a member. | The leaver followed the first successor that it received. | It follows each source's handovers separately. Every address under a later key is a further receiver, and each source has its own share of their limit. |
| A leaver that started while its signer was off uploaded nothing. | A node waited for the signer's public keys before it did anything. | It stores them. If they are those of a former member, it starts after 2 s, and starts again when the signer returns, whose keys may be new. |

**Not built.** A cache of encoded pages would chain the readers to the cursors of the fastest one, and the slower ones would fall behind. Choosing one branch by majority fails once most of the set has left.

**What remains.** A node that was stopped before it learned of its removal still waits for its signer.

**Cost.** Up to 133 short connections a second at each node, with 99 leavers and 299 standbys. The old address of a member that has rotated and moved is tried too.

**Tests.** `proofs.ManyLeaversEachReadClaimsEveryThreeSeconds`, `proofs.NodeAnswersTheClaimsQueriesOfAllLeaversAndStandbys`, `proofs.ForgedHandoverHidesNoJoinerFromLeaver`, `proofs.LaterJoinersAreBounded`, `remote.LeaverUploadsEvidenceWhileItsSignerIsOff`.
