# An early restart skipped the report for an abandoned gateway

Found by a model testing failovers with real processes.

- **How it showed:** a gateway abandoned a draining one, and was restarted without the flag 9 s after it was ready. After a later clean move, the firm's next gateway held its entries for good.
- **Cause:** the report for a draining gateway is due only once its record has expired, and only a process with the flag scheduled it.
- **Fix:** any process schedules it when the stored draining record that it has settled expires.
- **Test:** `gateway.AbandonmentOfDrainingGatewayOutlastsEarlyRestart`, which failed without the fix.
- **Limit:** a directory stores only the latest such record, and reports nothing if it is retired before that expires, within 32 batches. The next gateway then needs the flag too.
