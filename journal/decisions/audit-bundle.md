# The audit bundle

## Problem

A bundle must be checkable in flat memory, name a damaged record, stay small for one instant, and expose a history signed with retired keys.
These choices were made by reasoning; the alternatives were not built.

| Choice | Alternative | Why |
| --- | --- | --- |
| Binary records with an index and a checksum | JSON lines | A certificate is 613 bytes instead of about 1,500. The index tells a dropped record from a changed one. The checksum catches damage to a signature that a checkpoint audit does not read. |
| One chain of headers, linked by parent hashes or one history proof | A history proof per header | One rule authenticates everything before the checkpoint, in one pass, at one hash per header. |
| The last 32 certificates | Only the latest | An auditor gets a hash and then exports, and batches pass in between. A hash alone is useless without its header, which holds the history root. The cost is 20 kB. |
| A checkpoint inside the range passes, with signatures after it and a warning | Refuse it | The same sequence of steps makes it the common case for a whole-history export. |
| Convictions come from headers, and proofs only explain them | Trust any valid proof | A proof has no date, so a leaked retired key can make one. |
| The report's rows come from a second pass, pinned to the first pass's last hash | Print while verifying | The checkpoint is at the end, so rows printed earlier could be forged. The second pass needs no signature. |

Peak resident memory of a CSV audit at 300 members, with six threads, was 54 MiB for 100,000 batches and 90 MiB for a million.
