# Outages stretched the timeout of a paused coordinator

Found by the model that [let skip votes raise the timeout](../decisions/slow-quorum-member.md).

- **How it showed:** after several outages in which the links stayed up, a paused coordinator stopped batches for 2 to 4 s instead of 0.5.
- **Cause:** a skip sample enters two windows. A quick prepare phase shows that it measured an outage, but discarded it from only one. The other kept the timeout at its limit, which the backoff had raised to a period.
- **Fix:** it discards both. With seven simulated members and up to four outages, the gap was at most 0.9 s. The rest is the backoff after four failed rounds.
- **Tests:** `sim.OutagesDoNotStretchTimeoutOfPausedCoordinator`, `pacemaker.QuickPreparePhaseDiscardsSkipSamplesOfOutage`.
- **Cost:** the commit samples go too, and two batches replace them.
