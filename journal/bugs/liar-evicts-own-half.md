# A liar evicted its own vote in 3 s

**Found** by a model testing the evidence on real nodes.

**Symptom.** In a partition of 15 s, five chains of unknown member sets displaced the liar's vote, and no proof appeared. Signed uploads did it in 22 s, and the permitted rate in 6 minutes.

**Cause.** Any chain that followed a sync request was exempt from the rate, and so was any upload. The rate itself only set the time.

**Fix.** Evicting the oldest entry hides the first half, and refusing the newest hides the second. Only a closed link hides nothing, because the statement then reaches no honest node.

- Each sender has a daily allowance, under a quarter of its quota, for entries that an honest member rarely causes. Beyond it the sender is expelled, which accuses nobody.
- A link is not read while one large message of its sender waits, so at most one chain exceeds the allowance.
- A sender exceeds its quota while the table has room. One liar must then fill the table, which takes over two days.
- Sums, which no earlier release kept, would fill the table of a network with sites in about nine days. Once a day old, they give way to any younger entry.
- Gossip about old rounds fills its signer's quota whoever sends it, so its rate fell from 16 to 0.25 a second. The holder announces such a statement to every peer anyway.
- Stored claims are read without the pause of 6 s. The reader's share of the processor already paced them.

**Rejected, by reasoning.**

| Option | Why not |
| --- | --- |
| Expel whoever fills a quota within a day | A slow honest member leaves a collector two late votes a round, 18 quotas a day. |
| Keep a count of the unusual entries held, and expel at a limit | A node that was stuck would stay cut off from honest peers for a day after its repair. |
| Refuse the uploads of current members | They have reached the node. They now cost the same allowance as a link's messages. |
| Exempt every requested certificate | A liar answers with forged ones. One in 64 is checked at once, and only the first of a round is exempt. |
| Evict all other senders' day-old entries first | Colluders could then displace the half of a liar that does not flood. |

**What remains.** In a table that is already full, 24 entries a second about current rounds look like an honest collector's, and displace a quota in about 6 minutes: `KnownIssueFullTableLosesHalfToOrdinaryStatements`.
A liar's own claims still precede its half after a heal: `KnownIssueOwnClaimsDelayProof`. By calculation, 99 full allowances at one holder take 5 minutes, where their quotas took 6 hours.

**Cost.** The table reaches `evidence_max_bytes` sooner. A node that stays over 64 rounds behind for 20 minutes or more can expel the honest peers that keep sending to it, for a minute or two at a time.

**Tests.** `evidence.FlooderLosesItsLinksBeforeItsHalf`, `evidence.HistoryAndDelayedInputExpelNobody`, `proofs.FlooderIsExpelledAndItsUploadsAreNotStored`, `evidence.BacklogIsReadFromTheTableWithoutPauses`.
