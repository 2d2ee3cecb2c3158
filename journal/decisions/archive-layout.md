# Archive layout

## Problem

Ten years at two batches a second is 630 million certificates, about 380 GB. The first release's files must still open
then. The goals are at most 750 bytes per batch, start-up under 1 s, lookups under 1 ms, and flat memory. Three facts
rule out a plain append-only log:

- A node that was away stores the latest batch first and back-fills from newest to oldest.
- The certificate size changes with the member count, at any batch.
- A damaged record must be repairable from peers without rewriting its neighbours.

## Decision

A record's file and offset follow from its batch and size, and each record has its own checksum, seeded with the network
and position. The list of stored batches is a set of intervals in the checkpoint. It is only a hint, because every read
verifies the checksum. So recovery never has to be exact: a batch that it misses, or wrongly lists, ends as a gap.

Options rejected by reasoning, not built:

| Option | Why not |
| --- | --- |
| Append-only log with an index | The index is a second structure to sync and recover, and back-fill scatters a range across the log. |
| Embedded LSM tree or B-tree | Compaction or page splits compete with vote syncs, and an auditor could not read the files from a one-page description. |
| Slots of the largest certificate size | A certificate of 4,096 members has 2,018 bytes, far over the budget at 300. |
| A new segment at each handover | Back-fill meets a member set's last batch first and does not know where the segment starts. One sparse file per size needs no such knowledge. |
| Checkpoint by temporary file and rename | Every checkpoint would change a directory. Two slots that are overwritten in place change no metadata that `fdatasync` must write. |

## Measurements

`BenchmarkArchive` on a 32-vCPU AMD EPYC with ext4 (no journal, so journal commits were not measured) and a warm page cache. The machine ran other work (load average 130 to
310), so differences under a factor of about 1.5 are weak. Each variant is a one-line change, with 50,000 batches, 1,000
operations a run, and three runs.

| Choice | Chosen | Alternative |
| --- | --- | --- |
| Search by round | interpolation, every third probe a bisection: 30, 35, 26 µs | bisection: 72, 67, 57 µs |
| Search by time | 55, 21, 30 µs | 72, 59, 54 µs |
| Lowest stored history level, per proof | level 5: 229, 232, 227 µs | level 8: 1,605, 1,619, 1,576 µs |
| Four batches and a checkpoint | files grow by 64 to 192 KiB of zeros: 475, 514, 395 µs | files grow by each record: 708, 762, 664 µs |

The two history variants were not run alternately; the others were. Level 5 costs 2.25 bytes per batch. Storing every level
would cost 72, and is not needed for the goal. Level 8 misses it, since a proof then decodes and hashes hundreds of headers.

The zeros are written, not reserved with `fallocate`, because the first write to a reserved extent still changes
metadata. The step is random, so that 300 nodes on one disk do not grow their files in the same round. The effect of
checkpoints on other processes' vote syncs was not measured.

At 1 million batches (one run): 602.5 bytes per batch, start-up 0.5 ms, 5 KB of heap, lookups of 4 to 35 µs, and a proof in
250 µs. With the checkpoint and the 9,614 file names of 630 million batches, start-up took 27 ms and 1.3 MB; the file names
are the only state that grows, by about 140 bytes per 65,536 batches. With round certificates included, the size is 685 bytes per batch at 1 million and 611 at
10 million, where start-up still takes 1.1 ms. Not measured: a cold page cache.

## Crash safety

The power-loss test drops random unsynced sectors, size changes and files, between kills and write failures. Three rules
were removed in turn to see whether it notices:

| Rule removed | Result |
| --- | --- |
| Records recovered after a kill are synced by the next checkpoint | caught |
| A new file's directory is synced | caught |
| The slot loaded at start-up is synced before the other is overwritten | missed; it now has a test of its own |

A wrong guess: the fuzz test first required every intact batch to be served under any checkpoint. Within seconds it built
a validly checksummed checkpoint that lists batches 48 and up instead of 1 to 36. Start-up looks only next to listed
intervals, so those 36 became a gap. That is the designed price of not scanning the history, and back-fill closes the gap, so
the test was changed to require right answers only.

A second review agreed that the first assertion was wrong: finding unlisted batches needs a scan of the history, which start-up must not do, and
a valid checksum over a false list is not a disk fault. But the replacement was too weak, since an archive that served nothing would pass it. The test now
also requires that every listed batch is served, that a refused slot costs no batch, that each missing batch lies below a reported gap or above the highest
batch, and that storing those again restores all 36 and their history proof. It passed 6,926 fuzz inputs.
