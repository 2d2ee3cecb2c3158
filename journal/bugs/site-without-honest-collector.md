# A site without an honest collector makes every slot late (fixed)

Found by a model that ran the [simulated table](../measurements/simulated-table.md).

- **How it showed:** at six sites with a third silent, one seed served no slot in an epoch.
- **Cause:** only the coordinator got that site's votes, so a batch took four trips. No round failed, so nothing replaced the collectors.
- **Fix:** its members [vote to the other groups' collectors](../decisions/silent-collectors.md).
- **Test:** `sim.SitesWithoutHonestCollectorAreServed`. The case in which no site has an honest collector remains: `sim.KnownIssueSlotsAreLateWithoutAnyHonestCollector`.
