# Two spares made peers forget a crashed gateway

Found by a model testing gateways with real processes.

- **How it showed:** a gateway was killed with pending entries. A spare started, and was stopped or superseded by another spare before it had heard from its peers. The other spare's entries overtook those of the first gateway.
- **Cause:** peers kept only the last displaced record, and relied on its gateway to wait for the one before. A gateway that had not heard of that one reported itself as drained.
- **Fix:** peers keep each displaced record until its own gateway has reported, and a new gateway waits for all of them. Beyond four they keep the oldest three and the latest, because those in between have not taken entries.
- **Test:** `gateway.BrieflyRunningSparesLetNoEntryOvertake`, which failed without the fix.
