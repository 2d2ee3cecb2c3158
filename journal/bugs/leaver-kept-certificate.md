# A leaver uploaded neither its round certificates nor its older statements

Found by a model reading the [uploads of evidence](leaver-kept-half.md). A conflict stayed unproved if the only copy of one half was among them.

| The leaver's half | Cause | Fix |
| --- | --- | --- |
| was in a round certificate | Uploads came from memory, and certificates are in the archive. | The leaver reads each member's claims by query, and uploads the certificates that conflict with them. |
| preceded 64 others of its signer | That limit kept a flood from delaying the rest. | The older statements follow the rest, four uploads to a member in each pass. |

- **Rejected:** uploading a day of certificates, computed as 2,700 uploads for each member and repetition. Whatever conflicts with a certificate is unexpected, so its holder claims it.
- **Tests:** `node.DepartedMemberUploadsRoundCertificateThatConflictsWithAClaim`, `DepartedMemberUploadsTheOldestStatementOfALongQueue`, `evidence.DepartedMemberAnswersClaimsWithItsCertificates`, `DepartedMemberUploadsOlderStatementsLast`.
- **Cost:** for a day, a leaver queries each member [every few seconds](leaver-reads-claims-late.md). Anyone can read a node's claims, 8 pages a second.
