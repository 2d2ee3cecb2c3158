# One message delayed proofs by minutes

**Found** by a model testing the evidence on real nodes, in two forms.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After 12 chains into a full quota, a node used a whole core and proved no other liar in 60 s. | Each eviction searched from the owner's first key, past all uncommitted deletions. One pass took all queued chains. | The search starts at the last result. A pass takes 256 statements of the bulk messages, with their senders in rotation, after all small messages. |
| One chain of 250 kB postponed the proof of its sender's next votes by 144 s. | The chain ran up a debt, and all later messages of its sender waited for that. | Nothing that has arrived waits for a rate. The rate only pauses the reading of the link, for at most 5 s. |

On real nodes the proofs then took 1.9 s and 0.4 s.

**The same mistakes elsewhere,** found by reading:

- The search for statements of a newly learned member set also passed the deleted keys.
- Forged certificates made their sender an offender, whose vote then waited behind their checks. A member's own statements are now checked first.
- Each entry about a round is compared with all others, so a chain about one round took quadratic time. Beyond 16, a sender's entries are verified first, at its expense.
- A flood of chains could use up the sender's share of the queue, so that its next vote was dropped. Bulk messages have their own shares.
- The replay of a long log exceeded the table's backlog at each start, and a clean stop skipped postponed messages. Both now commit in between.
- The votes of a reinstated member were dropped until the next pass, if the node learned two handovers at once.

**Wrong guess.** Postponing only the charged entries looked sufficient. A half about a distant round would still wait behind the chain, and the chain's size would suspend the link for the whole debt.

**Cost.** An honest chain of over 272 certificates pauses the reading of its link for a period or two. Citations of a sender beyond its rate still wait for their turn.

**Tests.** `proofs.EvictionsTakeConstantTime`, `proofs.ChainDelaysNoOtherStatement`, `proofs.CitationsBeyondTheRateDelayNoVote`, `proofs.LongLogIsReplayedInSeveralCommits`, `evidence.ForgedCertificatesDelayNoVoteOfTheirSender`, `proofs.VoteOfAReinstatedMemberIsKeptBeforeThePassThatReleasesIt`.
