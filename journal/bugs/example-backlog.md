# The examples never settled a large backlog

Found by a model testing the clients.

- **Symptom.** With 1.5 million unsettled entries, every batch ended void, and each filled more of the disk.
- **Cause.** A cut read the whole entries file and took every unsettled line, which outlasted the seal's deadline.
- **Fix.** A batch ends at 20,000 entries or 2 MiB. A cut starts reading at the last settled line.
- **Rejected.** Only the limit: reading the settled lines would outlast the deadline later.
- **Tests.** `TestBacklogSettlesInBoundedBatches`, and `ledger.test.ts` in the TypeScript example.
- **Cost.** A backlog needs several wins. The first cut after a start compares all settled lines, so with a large file it can end void.
