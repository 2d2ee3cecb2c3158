# A twin of a lost handover misled an observer

Found by a model testing [forged replacements](forged-replacement-handover.md).

- **How it showed:** after damage to `handovers.log`, an observer stored a handover that retired keys had forged to the real next member set, and halted on a false fork.
- **Cause:** only the archive could refute it, and that lacked its batch and the next.
- **Fix:** an observer and `import` keep every handover's header hash in `handovers.hashes`, and refuse a replacement that differs. A damaged copy of that file is ignored and written again.
- **Rejected (reasoned, not built):** archiving each handover's batch at once. Pruning removes it, and a new observer would archive a twin.
- **Tests:** `observer.StoredHashRefutesTwinHandoverInGap`, `DamagedHandoverHashesAreIgnoredAndRewritten`.
- **Cost:** each handover rewrites that file, which has 32 bytes for each.
- **Without that hash:** the first valid handover was still trusted. Now the source must supply a bundle whose hashes link it to the latest stored header (`observer.TwinHandoverInGapNeedsHistoryProof`).
  The first certificate of the next set would not suffice, because that set's keys may have leaked too. If every source has pruned the handover's batch, the operator must restore `handovers.log`. A new directory trusts the first valid handover.
- **Follow-up:** the hashes were [ignored without the archive](handover-hashes-ignored-without-archive.md).
