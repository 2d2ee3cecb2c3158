# An entry was reported as dropped, and then delivered

Found by a model testing the gateway protocol.

- **How it showed:** with `seal_lag` 8 and epochs of 8 batches, a leaver's gateway listed entries as `dropped`, and four or five of them became final.
- **Cause:** the gateway had sent a run in the epoch's first batch, before the second header named the set without its firm. That batch is recorded after the handover, which the leaver takes for the end.
- **Fix:** while a later header can still name a set, no gateway sends a run that is recorded after the epoch.
- **Rejected:** refusing these parameters, which would leave stored networks with the fault.
- **Test:** `gateway.EntryOfRunBeforeNamingIsNotReportedAsDropped`. Its first form posted continuously and passed without the fix, probably because that run followed a gap.
- **Cost:** with exactly these parameters, one batch in eight has no runs. Others are unaffected.
