# Members that stood out led the batches after an outage

Found by a model testing a network with delays and outages.

- **How it showed:** with 2 of 4 standing out, they led 10 or 11 batches in 10 outages of 2 s.
- **Cause:** the announcements were lost in the outage, and a member that had heard none cited its own ticket as a last resort.
- **Fix:** its anchor cites none. Only a coordinator to which no anchor cites a ticket uses its own.
- **Not changed:** lost announcements are still not repeated, so after an outage the first quorum of anchors can pass over the lowest ticket.
- **Test:** `sim.MemberThatStandsOutLeadsNoBatchWhoseAnnouncementsItMissed`, which used to require such batches, and `sim.BatchesGoOnWhileEveryMemberStandsOut`.
- **Cost:** if every member stands out, the coordinator leads every batch.
