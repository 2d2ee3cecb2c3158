# A large entry starved behind small runs

Found by a model testing gateways with a low `max_upload_mbit`.

- **How it showed:** an entry of 16,384 bytes, and all behind it, stayed pending through 119 sealed batches while another firm posted 1 kB a second.
- **Cause:** leaders take the smallest runs first, and a run of one entry cannot shrink.
- **Fix:** a leader adds one random refused run of a single entry beyond its capacity. At `max_batch_mib`, it displaces only runs above an equal share.
- **Test:** `gateway.LargestEntryBecomesFinalBesideSmallRuns`, `stream.LeaderAddsOneRefusedRunOfSingleEntry`.
- **Cost:** a batch can exceed its leader's capacity by 17 kB. If `1/n` of `max_batch_mib` is under one entry and nearly all firms fill their shares, that entry still waits.
