# Open limits on the delay of entries

Found by models measuring gateways. None loses or reorders an entry, and no fix was attempted unless stated.

| Test, without `KnownIssue` | Cause |
| --- | --- |
| `gateway.BacklogOfLeavingFirmIsDropped` | A handover does not wait for a leaver's queue, because any leaver could then delay it. The firm is told of each dropped entry. |
| `gateway.LargeRunMissesCollection` | A leader cannot wait longer than its seal window allows. It already waits for runs in transit, for half of the slack. |
| `stream.SlowProcessorsShrinkBatches` | A late shard does not show whether a link or a processor delayed it, and without the limit an overloaded link voids every batch. |
| `gateway.BurstOfShardsDelaysVotes` | `max_upload_mbit` limits a batch's size, and does not pace its shards. |
| `GatewaysOnOneDiskCostSlots` in `cmd/laketon-lab` | The kernel's writeback throttling [ignores disk priorities](../decisions/gateway-overload.md#300-gateways-on-one-host). |
