# Review of the checks that changed after 981e2424

A model that had not written the changes read every hunk that removes a line from a test, a scenario, the simulator's oracle, the lab's checker or a CI step,
up to commit c86c68f4. It did not read tests that were only added. The question was whether each check is as strict as before.

## Weaker, and restored

| Change | Effect | Now |
| --- | --- | --- |
| The seed searches drew the pipelined round for half of their seeds. | The default round lost half of its random scenarios. | Every seed runs on the default round, and half of them again on the pipelined one. |

## Narrower, and accepted

| Check | Change | Reason |
| --- | --- | --- |
| Oracle: the history root of an honest proposal | judged only if the oracle knows the history of its parent | A pipelined proposal can extend a parent that never commits. The root of every prepared header is still checked. |
| Oracle: the batch of a prepared header | may be the child of a prepared header | Only in pipelined scenarios, for a parent of the previous round that is no handover. |
| Oracle: how early a header's anchors may be | the lead applies to any time in the first slot after the parent, not only to its start | Only for a first attempt in a pipelined scenario. It follows a change of that round's time rule. |
| The lanes' mutation check | searches on until the expected property is violated | The expected properties are unchanged, and without the flag every violation fails. |
| Checker: lowest ticket, timely seals, complete streams, gateway presence | excuse a member during its stall, broken route, stopped gateway or slow gateway disk | Only these new faults excuse, and no earlier scenario has them. |
| Checker: identical streams | a hash of 64 bits instead of 256 | It compares the records of honest members. |
| Checker: an entry's latency | from its due instant to the last stream | This is stricter, at unchanged limits. |
| `client.TestPostEntriesExtendsTimeoutForSlowUpload` | longer delays and a longer context | The answer now waits for finality, and both grew by multiples of that timeout. |
| `gateway-examples`: the gateway that loses its disk | loses it before it answers the first request | An answer now means finality. The order of the payments is still checked. |
| Gateway tests that post entries | take 202 as the acknowledgement | They ask for the asynchronous answer. Other tests cover the final one. |
| The corpus of mutants | built on a history that continues into version 3 | It still has the cases of version 2. |

## Tests that are gone

| Test | Successor |
| --- | --- |
| `KnownIssueExportCallsStoredBatchInvalidRange` | `ExportServesStoredBatchBeforeRetainedOnes`, with the assertion inverted. Its archive holds more batches, to cover the larger maximum seal lag. |
| `KnownIssueOfflineExportMisreportsPrunedBatch` | `OfflineExportReportsPrunedBatch`, with the assertion inverted |
| `FirmThatRejoinsUnderItsNameRepeatsNoEntry`, `KnownIssueFirmThatRejoinsUnderAnotherNameRepeatsEntry` | `FirmThatRejoinsRepeatsNoEntry`, which has the cases of both |
| `KnownIssueSitesWithoutHonestCollectorAreLate` | `KnownIssueSlotsAreLateWithoutAnyHonestCollector`, with the same body |

The other hunks follow renames, wrap lines or add cases. Each ported mutation is still detected.

## Not independently reviewed

The same model wrote the [test tiers, the CI steps and the fixes of three intermittent tests](test-tiers.md), and the restoration above.
