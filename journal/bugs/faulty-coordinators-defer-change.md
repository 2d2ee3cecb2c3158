# Consecutive faulty coordinators defer a member change by an epoch (open)

Found by a model testing member changes in the simulator.

- **How it shows:** the change takes effect an epoch late.
- **Cause:** the next set must be named early in an epoch. Each faulty coordinator may omit it for 20 periods before members refuse its headers.
- **Fix:** none was attempted.
- **Test:** `sim.KnownIssueFaultyCoordinatorsDeferMemberChange`.
