# Acknowledged entries vanished from a gateway's queue without a report

Found by three models testing the gateway's disk. A flipped bit, a zeroed sector or a deleted segment of `pending/` dropped up to 1,100 acknowledged entries, and later ones became final.
After a failed sync and a kill, a retry was acknowledged from pages that never reached the disk. A running gateway never recovered from a deleted segment.

Any damage at the end of the log passed for a torn write, and nothing compared a record's serial with the one before it.

- `acknowledged_serials` now bounds the log, and is synced after each record. A serial that is missing within the bounds stops all sending.
- A new process writes the last records again before it syncs them.
- A running gateway copies a deleted segment from its open file, and writes the queue again from memory.

An exit at the first sight of a gap was rejected: a backup of a running gateway has gaps whose entries are final. The gateway first replays to its fence.
A run delivers a queue in order, so the tag of any later entry in the stream proves the missing ones final. The copies of an interrupted rewrite are out of order, so the bounds mark them as no proof.
One slot suffices for the bounds: if it is torn, the log that it describes was synced just before. A first version deleted segments by the bounds alone, and then reported a false loss when the bounds were damaged.

Cost: a second sync for each group of POSTs, and an `.offsets` write without a sync for each append.

Tests: `gateway.FaultOfEachFileLosesAndRepeatsNoEntrySilently`, `gateway.ReleasedDirectoryOpensWhole`, `queue.DiscardKeepsOnlyEntriesBeforeGap`, `segmentlog.ReopenedLogWritesLastRecordsAgainBeforeSync`.
