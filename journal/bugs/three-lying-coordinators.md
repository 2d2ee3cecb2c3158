# Three lying coordinators in a row make a slot late (open)

Found by a model that [measured each behaviour](../decisions/commit-wait.md).

- **How it shows:** 9 of 26 behaviours make one slot late, at worst by a wait of 780 ms.
- **Cause:** each liar costs two or three phase timeouts and a skip certificate.
- **Fix:** none was attempted. Only a shorter timeout would help, and it would depose honest coordinators.
- **Test:** `sim.KnownIssueThreeLyingCoordinatorsMakeSlotLate`.
