# Seven small faults of nodes and tools

Found by models testing restores, remote signers, state files and the operator's tools.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A restored node with rotated keys exited with 2 if its disk filled while it waited for its handovers. | It stored them once before it went on. | It retries every second, and logs that. Its API is closed meanwhile. [So does a start](start-exits-on-full-disk.md) on a disk that is already full. | `node.StartRetriesWriteOnlyWhileDiskIsFull`, `node.WaitingNodeKeepsFetchedHandoverWhileDiskIsFull`; on real processes with ext4 it voted 1 s after it had room |
| A node without a connection to its signer logged that its rotated keys were missing. | A failed read had the message of a file without them. | It logs the failed read, and the lack only after a successful one. | `members.UnreadKeyFileIsNotReportedAsLackingKeys`, `members.KeyFileWatchLogsErrorOfFailedRead` |
| A truncated `traces.jsonl` was not reported. | Neither file of traces was watched. | Both are. Lost traces are not written again. | `trace.LossOfTracesIsReportedOnce` |
| `priority = "low"` raised an inherited idle I/O class. | It set the class unconditionally. | It keeps the idle class. | `priority.LowerProcessKeepsIdleIOClass` |
| A policy under 2.25 got `badDataFormat`. | `encoding/asn1` cannot parse its number of 128 bits. | It gets `unacceptedPolicy`. | `tsa.PolicyUnderUUIDArcIsUnaccepted` |
| `support-bundle` refused a gateway's configuration for an unknown key. | It read every file as a node's. | The refusal says so. | `cli.SupportBundleNamesConfigurationOfAnotherProgram` |
| A blank line in the manual's `nodes.txt` made `report` exit with 2. | It became an empty URL. | `report` ignores those. | `cli.ReportShowsStoppedMemberAndClockOffsetAlsoOffline` |

A delay towards one member had been reported as `clock_disagreement`. That no longer shows, probably because [the notice needs a fast anchor](false-clock-disagreement.md).
With delays of 0.4 to 3 s in a bare quorum of real processes, none of 1,200 statuses had that reason.
