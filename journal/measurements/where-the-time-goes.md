# Where a slot's time goes

`scripts/measure-phases LAKETON 300 20` at commit ab507afc: 300 healthy members as processes on **one** idle host with 32 vCPUs and one disk, three runs of 40 slots.
There is no network delay, and there are no gateways, time requests or faults. The run on separate machines is missing.

**Result.** Every slot had a batch. A member delivered it 27, 30 and 27 ms after the slot's start at p50, and 38, 49 and 38 ms at p99.

**Limit**, by calculation. The header is prepared before the slot, so only the commit certificate's check and one sync must follow its start.
With an assumed 1.5 ms for a check, 300 checks on 32 vCPUs take 14 ms for the last member, and 7 ms for the median one. The archive's measured sync adds 0.3 ms.
The p99 is thus 2.7 to 3.4 times this host's limit.

The times are medians over the batches of the first run, in ms from the slot's start. The third run differs by at most 5 ms.

| Step ends | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- |
| anchor sent | -199 | -198 | -194 | 4 |
| proposal received | -187 | -183 | -178 | 5 |
| prepare vote synced | -162 | -154 | -124 | 30 |
| prepare certificate verified | -142 | -123 | -109 | 14 |
| commit vote synced | -129 | -114 | -109 | 5 |
| commit certificate verified | 17 | 28 | 36 | 8 |
| delivered | 27 | 34 | 37 | 3 |

| Of each 500 ms, a member spends, in ms | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| computing in user code | 9.7 | 14.1 | 10.2 |
| in the kernel, which includes sending | 2.9 | 5.3 | 3.0 |
| runnable without a core, summed over its threads | 85 | 104 | 89 |
| in syncs of the vote log, with the wait for a core after each | 46 | 36 | 51 |
| in syncs of the archive | 0.3 | 0.3 | 0.3 |

These are means over all members, not only the first 90%. The rest is waiting for the coordinator or the next slot, and the host is 67 to 77% idle.

**The last tenth** verified the certificate 9 to 12 ms later than the others, and needed 0.1 to 2.1 ms more from there. 32 to 36 different members were last in about 38 batches, none more than 3 times.
So no member is slower or has more work: all 300 become runnable at once, and the last ones wait for a core. The prepare vote has the longest tail, which the lead hides.

**Not traced.** In the second run, the median proposal arrived 630 ms before its slot, and the CPU time was half as much again. None of three runs of a5c6ce3f did that.
