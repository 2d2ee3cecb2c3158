# A shutdown left a gateway's stop unreported

Found by a model testing gateways with real processes.

- **How it showed:** a node and its idle gateway got SIGTERM together. The gateway logged nothing, and the firm's next gateway at another address refused entries until it got the flag.
- **Cause:** the node signs the report at the next batch, and the unit file did not order the two stops.
- **Fix:** the unit file has `After=laketon.service`, the manual gives the order, and a gateway logs a report that was not signed.
- **Rejected:** signing the report in advance. A signed statement that the queue is empty would be false after the next entry.
- **Test:** `gateway.UnitFileStopsGatewayBeforeNode`, which only reads the file. No shutdown by systemd was run.
- **Limit:** a gateway whose node is already down still cannot report, like one that has crashed.
