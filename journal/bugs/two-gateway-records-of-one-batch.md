# Two active records of one batch blocked a firm's gateways

Found by a model testing gateways with real processes.

- **How it showed:** during a stall, a firm restarted its gateway, then its node, and then started a gateway with another TLS key. Peers refused that one also after the stall, until its next restart.
- **Cause:** a node remembers only in memory that it has signed a record for a batch. Neither of the two records superseded the other, so each gateway kept the one that it had seen first, and no process signed again.
- **Fix:** the higher process id wins between active records of one key and batch. The other process sees a record from before its fence, and signs again at the next batch.
- **Test:** `gateway.GatewayReplacesOtherRecordOfSameBatch`, which failed without the fix. `EvictedReportRevivesNoPredecessor` had such a tie by accident, and now gives its earlier record the lowest id.
- **Limit:** peers of a5c6ce3f still keep the first record. If most run that commit and the second record wins, its gateway needs a restart.
- **What remains:** exactly one gateway is then active, but in about half of the runs the earlier one. A gateway supersedes every record from before its fence, and the restart of its node had delayed that. It has the inputs of a gateway whose node lagged at its start, and which must supersede a stopped one. Test: `KnownIssueGatewayWithLateFenceSupersedesLaterOne`.
