# Each faulty source added 550 MiB to an observer

Found by a model testing observers.

- **How it showed:** five sources sent a handover whose `type` was 16 MiB of `<`, and the observer reached 2.2 to 2.9 GiB.
- **Cause:** strict decoding encodes and parses a document again, and `<` becomes six bytes. All sources did that at once. An error quoted a number of any length, and the membership report had no structural limits.
- **Fix:** the parser, which clients and commands share, refuses more such bytes and longer numbers than a valid document has. A process decodes one document above 4 MiB at a time. Five sources now reach about 190 MiB, or 350 MiB with hex digits.
- **Test:** `document.RefusalAllocatesInProportionToDocument`, `document.OnlyLargeDocumentsWaitForEachOther`, `client.MembershipReportHasStructuralLimits`.
- **Cost:** two more passes over a document's bytes. An observer's start waits for every source, about 0.5 s for each that sends 16 MiB.
