# A coordinator can delay time requests and keep its role (open)

Found by a model that measured each covert behaviour.

- **How it shows:** under `withheld_stamp_paths`, a time request's p99 is 1.4 to 1.9 s instead of 0.7.
- **Cause:** a member without its path asks to be carried in a later batch. It cannot prove the omission.
- **Fix:** none was attempted. A complaint [would not help](../decisions/commit-wait.md), and an earlier carry request was not built.
- **Test:** `sim.KnownIssueCoordinatorDelaysTimeRequestsAndKeepsItsRole`.
