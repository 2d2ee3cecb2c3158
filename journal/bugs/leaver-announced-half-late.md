# A leaver's announced half was proved up to 86 s late

Found by a model testing the evidence fixes. A member got the other half long after the leaver's handover, or was cut off until then. The proof took 25 to 86 s.

- **Cause:** the answers to claims omitted announced halves. Those waited for an upload, which has a backoff of up to a minute and repeats at doubling intervals.
- **Fix:** the answers include them. Two related cases waited for the same uploads:
  - A claims query omitted the distant claims. Their log now shares its sequences with the statements log, so the existing cursor covers both, and the query's format is unchanged.
  - A member makes no claim for an expected half. Its first answer to a query after a failure now ends the backoff of the uploads.
- **Tests:** `evidence.DepartedMemberAnswersClaimWithAnnouncedHalf`, `evidence.ClaimsQueryListsInterleavedDistantClaimsAndProposalsOnce`, `node.ReachableReceiverEndsUploadBackoff`.
- **Cost:** a half may be uploaded twice, and the answer to a query includes the distant claims.
- **Open:** an expected half that arrives after the upload and at most 32 rounds late waits for the next repetition (`evidence.KnownIssueExpectedHalfWaitsForRepeatedUpload`).
  Not tried: announcing every statement of a retired member set, which would add claims to each healthy handover.
