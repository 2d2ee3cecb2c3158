# A lying collector makes members send their votes to the coordinator

**Found** by a model, when a simulated test got another history. It is open, and no regression: commit a5c6ce3f has it in 3 of 60 seeds, and its test passed by its seed. It has cost no slot.

**Cause.** A lying collector gives a group's only honest one the certificate before that has sent its last sum. The certificate ends its summing, so the other groups lack votes, and the liar gives them no certificate.

| Attempt | Result |
| --- | --- |
| Share every certificate with two random collectors of each other group | 2 of 60 seeds remained, because five of six can lie. |
| Share it with all of them if it has a vote that the collector's latest sum lacks | None of 60 remained, and healthy slots were unchanged. But with misstated sites and a third silent, 2 of 40 seeds had a late slot, against none, and one overloaded run exceeded its limit of frames. It was undone, because that is worse than the bug. |

**Test.** `sim.KnownIssueSelectiveCollectorsCauseDirectVotes`, which also requires that no slot is missed and no round fails.
