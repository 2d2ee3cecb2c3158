# The examples skipped entries after a power loss

Found by a model testing the clients.

- **Symptom.** After a power loss of the application's machine, 20 of 30 new entries never settled, without an error.
- **Cause.** The ledger stored line numbers durably while the lines were only in the page cache. New entries then got the numbers of the lost ones.
- **Fix.** A cut syncs the entries file and its directory after reading it. The application stops if a line of an open or sealed batch is missing or differs.
- **Tests.** `TestCutRequiresSyncedEntriesFile`, `TestRefuseEntriesFileThatDiffersFromLedger`, and `ledger.test.ts` in the TypeScript example.
- **Cost.** Two more syncs before each seal. A running application compares each settled line only once.
