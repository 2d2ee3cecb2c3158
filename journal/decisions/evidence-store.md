# The store of the evidence table

**Problem.** Statements lived in memory queues, with append-only segments as their copy. A quota for each sender needs deletion in any order
and look-up by round, over gigabytes. The store shares a disk with the vote log, and a blocked or damaged one must cost no vote.

## bbolt, and what its source showed

An earlier measurement gave 0.3 ms and 34 kB for a healthy commit in bbolt 1.5.0. Reading its source changed four assumptions.

| Assumption | Source | Consequence |
| --- | --- | --- |
| `NoFreelistSync` makes commits cheaper for free. | `DB.freepages` then walks the whole file at each open and after each failed commit, on a goroutine of its own. | A damaged page would end the process, whatever the caller recovers. The free list is synced. |
| `debug.SetPanicOnFault` and `recover` cover all damage. | `Cursor.search` recurses, and freeing a page loops over its overflow count. | A cycle of pages or one flipped bit exhausts the stack or the heap, which is fatal. |
| Keeping the voting loop out of the file protects it. | Every read is a memory access. | A goroutine in a major page fault keeps its processor, and cannot stop for a garbage collection. A blocked disk would stop the whole process. |
| The file is preallocated in steps of 16 MiB. | `DB.grow` only truncates, and syncs once more. A commit has two `fdatasync` calls. | The file is sparse. Its step is 1 MiB, so that `MaxSize` suits small limits. |

**Fix for the second and third.** The store reads the pages of each access with `pread` first, and checks their depth and extent.
With an empty page cache, 51 look-ups through the mapping had 62 major faults. With the reads, those look-ups, 51 scans and a commit of 2,500 deletions had none
(`TestNoAccessWaitsForDiskInPageFault`). That a fault stops the process follows from the Go runtime's design; no blocked device was tried.
The kernel can still drop a page between the two reads. The price is 170 lines that know the layout of a branch page.

Pebble reads with `pread` and has checksums. It was not built: it has no hard size limit, and brings about 20 modules.

## Commits

The machine's changes go to an ordered map in memory, and another goroutine commits them. A vote that a certificate covers by then never reaches the file.

The first version committed every 2 s, read the file for each new round, and ran the machine for each statement. Its three goroutines took 8.2% of a healthy node's samples,
0.7 ms a slot (`perf` on `laketon devnet --members 31`, one run on four busy cores). Three changes together brought that to 5.3%, 0.4 ms; they were not timed apart:

| Change | Share before |
| --- | --- |
| Commit every 30 s while the log has all input and under 64 KiB has changed. That leaves 1.1 syncs in 2 s; the segments had 4. | 1.9% |
| Remember the last eight key ranges that the file lacks. | 1.3% |
| Run the machine once between rounds. The log no longer depends on it. | part of the machine's other 2.7% |

A commit copies each page that it changes, so deleting needs free space too. The table therefore uses at most `evidence_max_bytes` less a reserve of half, or 256 MiB.
The first guess was 130 bytes an entry. With its two indexes, an uncompressed vote and partly filled pages it takes 450 to 520 (`TestFullQuotasFitInTheSmallestTable`).

A power loss could then take a seal that the node had acted on up to 2 s earlier. Such a statement now starts a sync of the log at once, as it did in the segments,
so the saving in syncs is gone. If the log may lack its message, it also starts a commit.

## The log of received messages

Before, the machine chose what to log, so a statement waited for a pass: 20 ms, and 100 ms on a shared host. Now the link's goroutine queues the whole message for the writer.
That logs what the machine would have dropped, so each sender gets 16 KiB a second there. Without it, 99 liars within their links' budgets could write 9 MB a second (computed).

## Reading a sender later

Pausing a link at the first entry beyond the rate would delay the votes behind it. So the engine gets every message at once, and only the evidence machine's copy waits.
The link is left unread from 32 KiB of such copies. A slow disk never does that, because it would cost the votes of honest peers.

## Migration

The old segments pass through the machine like any input, and are deleted after the next commit. Classifying them again lost one proof in a test:
a certificate that was announced because it had arrived late became expected. They now keep their mark.
