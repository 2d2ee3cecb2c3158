# A node that lagged backdated a gateway's record

Found by a model testing the restore of a machine with real processes.

- **How it showed:** a machine was shut down cleanly and restored from an image, as the manual says. Its gateway worked. When it crashed later, a spare overtook 40 of 40 pending entries, without any flag.
- **Cause:** the restored node signed the active record for its old latest batch, before that of the gateway's stop report. Peers took the report for the later word, and the gateway never signed again.
- **Fix:** an active gateway whose record counts as reported takes a new rank and signs again. It learns of the report from the answers that it needs before it takes entries.
- **Rejected:** always signing again at the fence. That follows every ordinary record by a batch or two, so each start would take longer and change its rank.
- **Test:** `gateway.RecordBeforeOwnStopReportLetsNoEntryOvertake`, which failed without the fix.
