# Recording a seal in the next header

## Problem

A seal was final only in the header `seal_lag` later, even if every member held it 100 ms after the certificate: 1,115 ms after its slot at p99.

## Options

| Option | Result |
| --- | --- |
| A seal lag of 1 | Rejected. It is as fast, but voids every batch whose leader needs more than about 250 ms. |
| A voting round for each seal | Rejected. It doubles the votes, and adds a second path to finality that must exclude void. |
| `parent_seal`, cited in anchors and audited | Rejected. It adds 97 bytes to each anchor, and audits whenever a seal races the proposal. An omission costs only one period. |
| An optional `parent_seal`, which the next header repeats | Chosen. Only the header `seal_lag` later can void a batch, as before. |

The repetition is checked in `safety.IsChild`, so a remote signer enforces it too. It needs neither the leader's signature nor the sealed batch's
certificate, because the head's certificate proves it. A member that was restored without that batch therefore votes at once.
For the same reason `parent_seal` needs a lag of 2: with more, that member could lack the header that made a seal final. With 1, one header could both seal and void a batch.

Once the head has a `parent_seal`, cited seals of that batch are ignored. Otherwise a leader could sign a lower digest afterwards, and every audit would refuse the only valid header.

Streams keep `seal` as it was, and add `early_seal`. Moving `seal` forward would need two outcomes in one event, and would repeat one on resumption
unless the client fetched the previous header.

## Measured

`TestPace`, 300 members in three regions, three runs of 100 slots. Leaders seal 50 ms after their certificate.

| Case | Build | Slot to final seal, p50 / p99, ms |
| --- | --- | --- |
| healthy | version 1 | 1,103 / 1,115 |
| | early seals alone (`-lead 0`) | 604 / 615 |
| | with the default lead | 530 / 541 |
| 99 silent, both losses | seals only on streams | 549 / 1,048 |
| | also repeated to the coordinator by datagram, about 6 more messages a slot | 549 / 568 |
| six sites instead | the same | 558 / 1,124 |

At six sites more than 1% of the seals miss the next header; the cause is not traced.
With 60 members, seals after 250 ms were still early, those after 700 ms were recorded a header later, and those after 850 ms were void.

`TestEarlySealSeeds` passed 300 seeds with four lying coordinator behaviours. Removing the signature check, the repetition or the lag rule each makes the oracle report a violation.
