# The service report

One healthy member signed 1 of 250 batches in one region's archive, and 248 in another's. So votes come from the sums of [the quorum margin](quorum-margin.md).

| Decision | Alternative, which was only reasoned |
| --- | --- |
| A median for each hour, then the mean of the hours | A median of all hours hides an outage of under half the month. |
| A release needs `f + 1` equal reports | A median of texts can be a liar's text that sorts between two honest ones. |
| Each node keeps only its own observations | Gossip would let one node serve all, for 911 MB a month at each of 300. |
| The upload signature covers a hash in a new domain | A new method of the remote signer. Its node could have any observation signed either way. |
| One certificate check for each distinct header | One for each of a month's 223,200 records. |

A first benchmark of the library took 8.1 s on 3 cores, but had one header for each hour. Nodes close an hour within 10 s of each other, so there are about 20, and each costs a pairing check.
With those, [the command](../../docs/performance.md#operators-tools) needs 42 s of CPU time, and 50 s with the download. Closing the hour at one instant would save the checks; it was not needed.
