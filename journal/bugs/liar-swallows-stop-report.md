# A lying gateway made a clean stop go unreported

Found by a model testing gateways with real processes and a patched liar.

- **How it showed:** with 4 members, a firm stopped its gateway without pending entries, and the next one waited for it without end.
- **Cause:** the liar signed a record for each batch, so honest gossip exceeded the rate at which peers read lists. They ignored the list with the report, and the gateway stopped once the liar had listed it.
- **Fix:** a list that carries only a report of its sender has a rate of its own, so each honest peer that answers has the report.
- **Test:** `peer.ReportArrivesAlthoughGossipExceedsItsRate`, which failed without the fix.
