# The examples altered entries that were not UTF-8

Found by a model testing the clients.

- **Symptom.** "Müller,100" and "Möller,100" in Windows-1252 were sealed as the same text.
- **Cause.** Go's JSON encoder and Node's decoder replace an invalid byte with U+FFFD.
- **Fix.** Both examples stop with the line's number. They check only complete, unsettled lines: a write can end inside a character, and an existing ledger must stay usable.
- **Tests.** `TestRefuseEntryThatIsNotUTF8`, and `ledger.test.ts` in the TypeScript example.
- **Cost.** Nothing settles until the line is corrected.
