# A queue of small entries crashed a gateway before it was full

Found by a model testing the gateway under load. With 2 GiB of memory and entries of 16 bytes, it crashed at about 220 MiB pending.

The limit counted only encoded bytes, and each entry takes about 350 more. The queue now also refuses new keys at 1,048,576 entries.
The larger queue of an earlier release still opens whole, and answers retries.
By reading, a request that timed out on a stalled disk also kept its entries in the writer's channel, outside the limit on request bodies. It now releases them (`queue.CanceledRequestLeavesNoEntriesForStalledDisk`).

Cost: an earlier 503 for entries below 256 bytes. Test: `queue.QueueAboveCountLimitOpensWholeAndRefusesOnlyNewKeys`.
