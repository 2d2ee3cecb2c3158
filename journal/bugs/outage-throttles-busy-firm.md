# Void batches throttled a busy firm long after their cause

Found by models testing gateways under faults. The scenario `gateway-faults` had failed through it now and then, and had been given a longer tail.

- **How it showed:** after 8 s without enough storers, one firm's backlog grew for another 35 s. One leader in four that never sealed held `batch_limit_bytes` near its minimum for good.
- **Cause:** any two void batches lowered the limit, whatever had voided them. It then grew by over 2% only after a batch of over half the limit, and one firm's run is at most half.
  A sender's own limit likewise fell to 2 KiB in an outage, and needed 12 delivered runs to recover.
- **Fix:** a void batch counts only if its shard was late. A sealed one of a quarter of the limit moves it toward size times headroom, and the floor includes that headroom, because a liar can delay its shards.
  A sender's limit quadruples while shards are prompt. The scenario has its 90 s again, and `max_entry_p99`.
- **Not chosen:** ignoring undelivered runs while shards are prompt. A firm with a fast downlink would then never shrink the runs that void batches on the others' links.
- **Test:** `stream.VoidBatchesWithPromptShardsSetNoLimit`, `stream.LateLeadersDoNotThrottleSoleBusyFirm`, `stream.SendWindowRecoversAfterOutageWithinFourRuns`.
- **Cost:** if processors or disks void large batches whose shards were prompt, only the senders shrink them. `TestMostBatchesAreSealedIfLoadExceedsUplinks` still has 6 void batches of 40 and 199 kB a period.
- **What remains:** [starved gateways](low-priority-starves-gateway.md).
