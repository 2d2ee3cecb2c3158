# A padded answer blocked the TypeScript client for minutes

Found by a model testing the clients.

- Symptom: a partner's page that repeated one real handover 4,096 times blocked the event loop for 131 s, and every batch of the application ended void.
- Cause: the client verified a whole document before it compared it with the request. So did a list of any type in place of a certificate.
- Fix: `requireAnswerShape` first requires the type, consecutive handover numbers after `after`, and one batch in a list of receipts.
  Go already compares the type first and limits the size of a page.
- Test: "an answer that differs from the request in its type or numbering costs no signature check" in `verifier/test/concurrency.test.ts`.
  The test "verifying new handovers" failed from the store `handovers`, because it asked for no handover. It now asks for all, as `encodeWithHandovers` does.
- Cost and limits: each answer is parsed once more. A faulty node can still make the client parse 16 MiB for each page that it is asked for.
