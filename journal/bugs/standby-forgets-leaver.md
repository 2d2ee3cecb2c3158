# A standby forgot a moved leaver's address at the next handover

- **Found by** a model testing handovers. A conflict between the halves of the two stayed unproved.
- **Cause:** the address book kept only the leavers of the latest handover, but a standby queries a leaver for a day.
- **Fix:** it also keeps those that left within a day of certified time before that handover.
- **Test:** `membership.MovedLeaverKeepsAddressAfterLaterHandovers`.
- **Cost:** one address record for each such leaver.
