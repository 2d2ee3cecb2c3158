# State files that change under a running process

## Problem

A clean-up of `*.log` files deleted `handovers.log` at four running nodes. Each appended the next handover at its old offset, behind a hole,
and logged nothing. After a planned stop the network did not restart. A deleted restart marker stalled a bare quorum in the same way.
Every store assumed that its path still named its file.

## Options

| Option | Cost | Result |
| --- | --- | --- |
| A check in each store before its write | One `stat` for each write | Not enough. `handovers.log` may not be written again before the stop, and `member.set` is written once for each handover. |
| inotify | One instance for each process; the usual limit is 128 for a user | Not built. A host runs 300 nodes, and detecting a truncation needs `IN_MODIFY`, which every vote would raise. |
| One monitor that polls | 2.9 µs for each file (`BenchmarkCheckFiles`: 0.74 ms for 256) | Chosen. |

## Decision

`storage/statefile` compares each file's inode and size with what its owner last recorded. Where the owner records every write, it also compares
the modification time, because a closed file's inode number can be reused. It checks at most 256 files every 2 s, which is at most 0.04% of a core
whatever the archive's size, and all of them at shutdown. It takes the owner's lock only after a mismatch, and then compares again, so a healthy
vote log never waits for it. An owner whose write would hide a loss, by extending the file again, runs the same check first.

The owner supplies only the repair. Small files stay in memory. A deleted archive segment that is still open is copied from its descriptor.
A truncated one becomes a gap, which peers fill.

## What it does not do

- It cannot rewrite what no process holds. The first version of `TestBareQuorumRestartsAfterLossOfEveryStateFile` expected every file to have content again,
  and failed for truncated round certificates of a retired member set. They are omitted, like damaged ones.
- An overwrite in place of the vote log or a segment changes neither inode nor size. Checksums, the scrub and the restart marker find that.
- A process that is killed between a loss and the next check has not repaired it.
