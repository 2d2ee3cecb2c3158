# A damaged, small or blocked disk cost more than its damaged records

**Found** by models testing the evidence table on real nodes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| One zeroed page without a statement discarded every half. | Any damage deleted the file. | A repair reads every page, copies the entries with valid checksums, and derives the indexes again. |
| One flipped bit in a long free list ended every start with a fatal out-of-memory error. | bbolt allocates what the count says. | The list is checked before bbolt opens the file. |
| With 900 MiB free, a half was evicted at 3% of its quota. | Under 1 GiB of free disk, the table stopped at 16 MiB. | It grows to half of the space. The other half is for the archive and the vote log. |
| A disk that blocked during a page fault stopped votes and answers for 20 s. | The kernel could drop a page between its `pread` and bbolt's access. | Reads use only `pread`. A commit locks its pages with `mlock`, in a second mapping of the file. |

**The same mistakes elsewhere.** A damaged key or count of a page hid records without any report, and a damaged meta page silently undid the last commit. Each page is now checked for order, extent and its parent's key.
The log of received messages was read only up to its first damaged entry, and now continues at the next intact one.

**Choices.** A walk of the tree would lose a whole subtree with one branch page, so the repair ignores the tree. It can therefore restore a deleted entry, which is still a statement that the node received.
It reads a page as a leaf only if the page's id is right, and no element beyond the first key, because a peer controls bytes that could look like a verified entry.
It punches holes in the old file, because the disk may have no room for two tables.

**What remains.** `mlock` is limited, usually to 8 MiB, which a commit exceeds only under a flood. Further pages are only read ahead, as before. bbolt offers no way to write without its mapping, and another store was not tried.
The page id of the bucket's root has no checksum, so a flip to another valid page still hides records.

**Cost.** Each read checks its pages, and each commit maps the file twice more. Neither was timed. During a repair, stored halves are not compared. The script for the blocked disk no longer finds a page fault to block in.

**Tests.** `evidencetable.DamagedFileYieldsNoWrongRecordAndLosesOnlyTheDamagedOnes`, `DamagedStructureLosesNoRecord`, `InterruptedRepairContinuesAfterARestart`, `TableCountsAsFullWhileTheFileSystemIs`, `PagesOfAWriteStayInMemory`,
`evidencelog.DamagedByteLosesOnlyItsEntry`, `proofs.HalfSurvivesDamageToTheRestOfTheTable`.
