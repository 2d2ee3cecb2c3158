# One damaged record cost a gateway all later batches of its segment

Found by three models testing the gateway's disk. One flipped bit, even one that had been repaired, made the next start discard every later batch of the last segment.
An unreadable sector blocked every start, or stopped pruning.

The log was truncated at its first damaged record, and `EIO` did not count as damage. Now both cost only their records, and the first append replaces the segment by a copy of the intact ones.

Searching for the next valid checksum was rejected, because an entry's data can hold a forged record. Each segment has an `.offsets` file with the offset and checksum of every synced record instead.
Where that is absent, as in the segments of an earlier release, the scan follows the damaged record's length.

Cost: 12 bytes for each record. The first read of an older segment after a start reads all of it, not only the headers.

Tests: `segmentlog.DamageCostsOnlyItsRecordAndIsReported`, `segmentlog.RecordForgedInPayloadIsNotRecovered`.
