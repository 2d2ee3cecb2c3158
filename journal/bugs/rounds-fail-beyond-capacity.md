# Rounds of honest coordinators fail once three trips exceed the period (open)

Found by a model that slowed a simulated network sixfold.

- **How it shows:** about one run in three has a failed round, and far fewer with a lead.
- **Cause:** a ticket or seal arrives between the anchors and a header that skips a slot.
- **Fix:** [counting only earlier seals](../decisions/slow-quorum-member.md) cut the failed rounds from 41 to 18. Nothing further was attempted.
- **Test:** `sim.KnownIssueRoundsFailBeyondCapacity`.
