# A twin of a lost handover misled an observer

Found by a model testing [forged replacements](bug-forged-replacement-handover.md).

- **How it showed:** after damage to `handovers.log`, an observer stored a handover that retired keys had forged to the real next member set, and halted on a false fork.
- **Cause:** only the archive could refute it, and that lacked its batch and the next.
- **Fix:** an observer and `import` keep every handover's header hash in `handovers.hashes`, and refuse a replacement that differs. A damaged copy of that file is ignored and written again.
- **Rejected (reasoned, not built):** archiving each handover's batch at once. Pruning removes it, and a new observer would archive a twin.
- **Tests:** `observer.StoredHashRefutesTwinHandoverInGap`, `DamagedHandoverHashesAreIgnoredAndRewritten`.
- **Cost:** each handover rewrites that file, which has 32 bytes for each.
- **Open:** a directory without that hash trusts the first valid handover, as a new one does. `KnownIssueTwinHandoverInGapMisleadsObserver` now deletes the file too.
- **Follow-up:** the hashes were [ignored without the archive](bug-handover-hashes-ignored-without-archive.md).
