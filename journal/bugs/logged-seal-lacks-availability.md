# A restarted leader cannot send a seal that only its vote log holds (open)

Found by the model that added [availability certificates](../decisions/availability-certificates.md).

- **How it shows:** with gateways, a leader crashes after the sync of its seal, but before it has sent the seal or stored it in `seals.log`. The batch ends void. Without gateways the restarted leader sends it.
- **Cause:** the vote log omits the availability certificate, without which no voter accepts the seal.
- **Fix:** none was attempted. It needs a new record in the vote log, and a void batch loses no entry.
- **Test:** `sim.KnownIssueLoggedSealWithoutAvailabilityEndsVoid`.
