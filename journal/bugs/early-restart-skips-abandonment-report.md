# An early restart skipped the report for an abandoned gateway

Found by a model testing failovers with real processes.

- **How it showed:** a gateway abandoned a draining one, and was restarted without the flag 9 s after it was ready. After a later clean move, the firm's next gateway held its entries for good.
- **Cause:** the report for a draining gateway is due only once its record has expired, and only a process with the flag scheduled it.
- **Fix:** when the stored draining record that it has settled expires, any process schedules the reports for all such records. The first form reported only that one, as a model testing it with two abandoned gateways showed.
- **Test:** `gateway.AbandonmentOfDrainingGatewayOutlastsEarlyRestart`, which failed without the fix.
- **A second form,** from the same tests: a gateway with the flag reached its peers only after 12 s. It had settled all earlier gateways by then, and dropped the crashed one without a report. It now reports those that it learns until enough peers have first answered. Test: `gateway.AbandonmentCoversGatewayThatPeersNameLate`, which failed without the fix.
- **Rejected:** a report for every settled record at any time. A liar's replays would then cause reports without end, which evict those that peers need.
- **Limit:** a directory reports nothing if it is retired before the record expires, within 32 batches. The next gateway then needs the flag too.
