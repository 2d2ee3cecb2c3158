# A standby compared a claim before it held the half

- **How it showed:** `signer/remote.UnannouncedHalfOnStandbyIsProved` left its conflict unproved in 1 of 60 traced runs, under the race detector and load.
- **Cause:** in that run the standby took the claim 10 ms before its migration began, compared it without a result, and restored the half 12 ms later. All 59 others compared afterwards.
  A migrated half is expected, so nobody announces it. A node with links then reads all claims again; a standby or leaver did not.
- **Failed:** deferring comparisons while a flag marked the migration. The flag was set after the goroutines had started, and did not cover a file that is retried a minute later, or a leaver.
- **Fix:** the machine reports each such rereading in its output, and every cursor of a node without links then starts again. That also covers refetched certificates, a replaced table,
  and a claim about a member set that the node learned later.
- **Test:** `node/proofs.HalfMigratedAfterComparisonAnswersClaim` forces the order, for a standby and a leaver.
