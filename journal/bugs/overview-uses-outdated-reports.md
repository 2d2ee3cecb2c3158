# The status page named healthy firms

Found by a model testing the status page.

- Symptom: 20 s after a fault-free start, the first overview had `can_vote` false for 2 or 3 healthy peers, and the page listed them under "Whom to call" for 0.3 s.
- Cause: the survey at the start stored the reports of recovering peers, and `listNonvoters` used a report of any age.
- Fix: an overview waits for the new answer of each peer whose report that it cannot vote is over 2 s old. Ignoring such a report would hide a recovering member from a monitor that polls rarely.
- Test: `TestOverviewRefreshesOutdatedReportsOfNonvoters`.
- Cost: such an overview takes one round trip longer, and up to 1.5 s if the peer is silent.
