# Receipts with many certificates blocked the TypeScript client

Found by a model testing the clients.

- Symptom: a node answered a request for one digest with 1,024 receipts of one batch, whose certificates differed in the signatures of 10 faulty members of 31. The event loop blocked for 51 to 74 s.
- Cause: the first fix for [padded answers](padded-answer-blocks-typescript-client.md) compared only `batch`, and the count was compared after verification. Go had the same order, and verified any number of repeated proofs in a list of evidence, beyond the caller's deadline.
- Fix: before any signature check, both clients require the requested count and one certificate. Nodes and observers of 0fbfac0, 4b3e426 and this release encode an answer from one inclusion.
  Go allows one proof for each member id, and fetches handovers before it refuses more. Certificates, rounds, seals and time answers hold one certificate, and pages of handovers were already limited.
- Tests: "a list with another receipt count or a second certificate costs no signature check" in `verifier/test/concurrency.test.ts`, `TestStampAnswerNeedsTheRequestedCountAndOneCertificate` and `TestEvidenceListHasAtMostOneProofForEachMember`.
  The TypeScript test "a page without a requested handover" covers both guards `lastNumber > afterNumber`.
- Cost and limits: Go parses stamp answers and lists of evidence once more. Files of receipts may still hold several certificates.
