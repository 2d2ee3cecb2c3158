# Gateway scenarios passed without one entry

Found by a model repeating `gateway-faults`.

- **How it showed:** a run reported 0 entries and no violation.
- **Cause:** the lab's hook for power loss refused the gateway's new, still absent file `acknowledged_serials`, so every POST failed. No rule required an acknowledgement.
- **Fix:** the hook admits an absent file, and `acknowledged_entries_final` fails a run without a final entry.
- **Test:** `check.FindExactlyThePlantedEntryViolation`.
- **Cost:** none.
