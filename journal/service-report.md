# The service report

One healthy member signed 1 of 250 batches in one region's archive, and 248 in another's. So votes come from the sums of [the quorum margin](quorum-margin.md).

| Decision | Alternative, which was only reasoned |
| --- | --- |
| A median for each hour, then the mean of the hours | A median of all hours hides an outage of under half the month. |
| A release needs `f + 1` equal reports | A median of texts can be a liar's text that sorts between two honest ones. |
| Each node keeps only its own observations | Gossip would let one node serve all, for 911 MB a month at each of 300. |
| The upload signature covers a hash in a new domain | A new method of the remote signer. Its node could have any observation signed either way. |
| One certificate check for each distinct header | One for each of a month's 223,200 records. |

`go test ./internal/observation -run '^$' -bench Month -benchtime 1x` verified and summarized 744 synthetic hours of 300 members in 8.1 s, on 3 cores of an AMD EPYC, in one run.
It omits the download, and has one header for each hour. Each further header costs a pairing check, and liars can add many.
