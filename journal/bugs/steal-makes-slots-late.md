# With a third silent, the slowest machines make slots late (open)

Found by a model that [ran 300 members across regions](../measurements/long-runs-on-machines.md), on machines of which the worst lost 30 to 59% of their CPU time.

- **How it shows:** 95 to 99.8% were served with 99 silent, and 82 to 96% with 99 liars, instead of 99.9%.
- **Cause:** each phase needs 200 of 201 members, so it waits for the slowest. With 30 simulated members and a fifth of them suspended for 50, 60 and 75% of the time, 100, 99.9 and 71% are served.
- **Fix:** none was attempted. A quorum cannot do without those members.
- **Test:** `sim.KnownIssueStealMakesSlotsLateWithSilentThird`.
