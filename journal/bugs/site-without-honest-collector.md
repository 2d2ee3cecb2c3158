# A site without an honest collector makes every slot late (open)

Found by a model that ran the [simulated table](../measurements/simulated-table.md).

- **How it shows:** at six sites with a third silent, one seed served no slot in an epoch.
- **Cause:** only the coordinator gets that site's votes, so a batch takes four trips. No round fails, so nothing replaces the collectors.
- **Fix:** none was attempted. Members could send to another group's collectors, or a late batch could advance them.
- **Test:** `sim.KnownIssueSitesWithoutHonestCollectorAreLate`.
