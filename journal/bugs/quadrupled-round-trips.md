# Round trips that abruptly grow fourfold cost slots (open)

Found by a model that restored a loosened test.

- **How it shows:** about one simulated run in four has a late slot. Threefold round trips cost none.
- **Cause:** the timeouts follow measurements, so the first slow rounds outlast them.
- **Fix:** [the commit wait](../decisions/commit-wait.md) was changed to cover threefold round trips. Nothing further was attempted.
- **Test:** `sim.KnownIssueAbruptlyQuadrupledRoundTripsCostSlots`.
