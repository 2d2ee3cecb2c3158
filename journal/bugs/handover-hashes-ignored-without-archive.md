# An observer without its archive ignored its handover hashes

Found by a model testing [the hash file](twin-handover-in-gap.md).

- **How it showed:** an observer that had lost its archive and `handovers.log` followed a network forged with retired keys, and still served its batches after it had returned to an honest source.
- **Cause:** only the archive or `member.set` showed that a handover was lost, and the hashes were checked only then.
- **Fix:** the count of stored hashes is a lower bound on the member set number, like `member.set`. Until a source supplies those handovers, no key counts as current, and `import` fails.
- **Failed attempt:** checking the hashes on every handover refused the forged one, but the forged batches before it were stored, and then refuted the honest source.
- **Test:** `observer.StoredHashRefutesForgedHistoryWithoutArchive`. On real processes the same observer stores nothing of the forgery, and then fills its archive from the honest source.
- **Cost:** such a directory stays empty while all its sources lack one of those handovers.
