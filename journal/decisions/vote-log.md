# The vote log

## Problem

A signature may leave the process only after its statement is durable in two files. With 300 processes on one disk,
a round has two bursts of 600 synced writes, and the whole round should take 50 ms. The log must also tell a torn write,
which is routine, from damage, after which the member may have forgotten a vote.

## Write path

Method: `internal/signer/syncbench` at commit `c5adbe5`. 300 processes with `GOMAXPROCS=2` wake at the same instant, 20 times,
100 ms apart, and each makes one 4 KiB block durable in two preallocated files. The time is the median, over the bursts, until the
200th process (a quorum) finishes. CPU is the process's own time per vote; waking alone costs 1.0 ms and 0.18 ms of CPU.
The machine is a 32-core virtual machine with ext4 without a journal, on a virtio disk with a write-back cache and no FUA.
Other light jobs were running. Each number is one run.

The result depends on whether the files' inodes share blocks of the inode table, so both extremes were measured.

| Option | Shared inode blocks, ms | Separate inode blocks, ms | CPU per vote (separate), ms |
| --- | --- | --- | --- |
| `pwrite` and `fdatasync`, a goroutine per copy | 22.2, 25.8 | 39.0, 43.3, 36.3 | 2.0 to 2.5 |
| `O_DSYNC`, a goroutine per copy | 24.7 | 39.4 | 2.3 |
| `sync_file_range` twice, then `fdatasync` twice, one thread | 20.7, 26.2 | 37.1, 36.3, 28.5 | 1.8 to 2.0 |
| `O_DIRECT` and `fdatasync`, a goroutine per copy | 18.9 | | |
| `O_DIRECT` twice, then `fdatasync` twice, one thread | 19.3 | | |
| `O_DIRECT` with `O_DSYNC`, a goroutine per copy | 15.6, 17.5 | 34.0, 31.8, 32.0 | 2.0 to 2.3 |
| The same with 1 KiB writes | 23.5 | 32.6 | 2.2 |
| `mmap` of pages dirtied in advance, then `msync` | 24.2, 19.5 | 24.4, 23.3 | 1.5 to 1.6 |
| **Linux AIO, `O_DIRECT` with `O_DSYNC`, one thread** | 18.8, 17.8 | 33.6, 29.5, 27.9 | 0.7 to 0.8 |
| For scale: one copy only | 10.3 | 15.9 | 0.9 |
| For scale: two direct writes and no flush (not durable) | 6.7 | 6.3 | 0.7 |

The device is the bottleneck: 600 writes alone take over 6 ms, and no durable option was below 15 ms. **Two bursts take
30 to 60 ms on this disk**, so the 50 ms goal is at risk from the log alone. A member with its own disk has no such queue.

AIO was chosen, and now syncs after both writes instead of using `O_DSYNC` ([round-latency.md](../measurements/round-latency.md#the-disk)). It is among the fastest, and needs a third of the CPU at the moment when every process is also signing. That is not
just work moved to kernel threads: the whole machine spent 1.0 to 1.3 ms per vote, against 2.4 to 3.1 ms for `fdatasync`.
In the real `Sign`, with its BLS signature and partly shared inode blocks, CPU per vote fell from 2.4 ms to 1.1, 1.2 and 1.2 ms, and the
time stayed the same (26.7 ms before; 25.1, 26.2 and 27.2 ms after). Where AIO or `O_DIRECT` is unavailable, for a wrapped file and for a record that wraps
around the ring, the log uses `pwrite` and `fdatasync` with a goroutine per copy.

Wrong guesses and paths not taken:

- Preallocation was expected to make `fdatasync` write data only. Here it writes 8 KiB for a 4 KiB change. The second block disappears when
  the write leaves `mtime` unchanged, so it is taken to be the inode. Creating all logs of a test cluster one after another lets them share those blocks.
- The first runs had all files in one directory, and hid that cost.
- `mmap` with pages dirtied in advance avoids the `mtime` change, and was fastest with separate inode blocks. It needs the pages to stay dirty: after a `sync`
  it took 34.5 to 36.9 ms. It also turns I/O errors into signals, and takes twice the CPU of AIO.
- Smaller writes gained nothing.
- One flush for both copies would be enough on this ext4, but no file system promises it, and the copies may be on different disks. It was not measured.
- io_uring was not measured. It would send the device the same requests as AIO.

## Format and recovery

The layout is in `internal/signer/format.go`. These choices were reasoned and tested, not timed.

- **Torn or damaged.** Each record names the oldest record retained. Every record from there to the newest must be intact. The nine blocks after the newest
  never hold a retained record, so a torn write harms nothing. A block with a sequence two or more past the newest intact record proves damage.
- **Recycling.** Each record carries a watermark over the recycled statements, and the signer refuses what it covers. Released records are recycled once the ring is half
  full. Recycling only when full would leave no room to vote after a restart, when nothing is released yet.
- **The horizon and the lost flag** are in a duplicated superblock. As ring records, a full ring could block a recovery.
- **Repair.** Overwriting an old backup leaves gaps if interrupted, which would look like damage. The copy is therefore marked as under repair first,
  by the same write that makes the lost flag durable before the damage is erased.
- **Diverged copies.** A backup from before the log was recreated has higher sequences than the live copy. Taking the highest would forget votes, so
  a record that is neither retained nor covered makes the log lost and raises the floor.
- **Not detectable from the files:** both copies rolled back, or the last record damaged in both. The horizon that a node takes from its peers at every start covers these.

## Failed syncs and unreadable sectors

On ext4 over a loop device that refused writes, a restart read a record whose sync had failed, and signed on it. After a
remount the record was gone, and the signer signed a conflicting vote. The sync at the start had stored nothing, because
Linux marks such pages clean. The in-memory test file kept them pending, which hid this.

Dropping the page cache was rejected, because `posix_fadvise` is only advice. Rewriting both copies costs 2 MiB at every
start. A start now rewrites only what can have been written last: the superblocks and the last record, or the whole ring
after an interrupted repair. That is three more syncs for each copy.

An unreadable block counts as zeros and is rewritten. If it lies where the next record would, the log is also lost,
because the other copy may be a backup.
