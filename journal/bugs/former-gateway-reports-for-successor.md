# A former gateway reported for its successor at the same address

Found by a model testing gateways behind a virtual address with real processes.

- **How it showed:** a gateway hung, and an empty one took over its `peer_address`. The first resumed and reported that it had drained. When the second crashed later, a spare overtook 40 of 40 pending entries.
- **Cause:** only a report without a TLS key was limited to the processes up to its own, and the report of a stop had a new process id. A report also replaced the draining record of a later process at its address.
- **Fix:** no secondary record covers a process with a later start, and none that says drained replaces such a process's record with entries. The report of a stop has the start of its own process.
- **Test:** `gateway.FormerGatewayAtSameAddressLetsNoEntryOvertake` and `gateway.FormerGatewayAtSameAddressReplacesNoDrainingRecord`. Each of the three changes has a case that failed without it.
- **Cost:** while its successor at that address drains, the former gateway has no valid record, and asks its node for one at each batch until it is stopped.
- **A regression,** found by a model testing the fix: a restored backup drains with the rank from before its gateway's last restart, so its records no longer covered that restart. A spare then waited for good. The report of its stop now does. Test: `gateway.StopOfDrainedBackupReleasesSuccessor`, which failed without that.
  The spare still waits while it runs. Test: `KnownIssueDrainedBackupIsAwaitedUntilItStops`. A new rank after the drain would raise its `settledBatch` over gateways that it has never awaited. Accepting a record with the same TLS key would let a former gateway report for a copy of its directory.
- **A second regression,** from the same tests: the former gateway's record replaces its successor's report of a clean stop, and no longer covers that one. Test: `KnownIssueFormerGatewayErasesStopReportOfSuccessor`. Refusing that record too was not attempted: the former gateway would then ask for its node's one record of each batch, which the firm's next gateway needs to start.
- **Limit:** a former gateway that has pending entries still replaces that record. A gateway waits for none at its own address, which counts as a lost disk.
