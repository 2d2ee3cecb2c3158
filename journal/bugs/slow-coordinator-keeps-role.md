# A nearly late coordinator keeps its role (open)

Found by a model that [compared the promises with an earlier release](../decisions/weakened-promises.md).

- **How it shows:** a coordinator that holds each batch for just under four phase timeouts raises the wait for its whole term, and misses no slot.
- **Cause:** a member complains only above that limit.
- **Fix:** none was attempted. [A lower limit](../decisions/commit-wait.md) would depose honest coordinators whenever liars withhold their votes.
- **Test:** `sim.KnownIssueSlowCoordinatorKeepsItsRole`.
