# RFC 3161, directories of bundles, and kept approvals

## RFC 3161

`digitorus/timestamp` was to encode the whole token. Its `TSTInfo` goes through `encoding/asn1`, which writes whole seconds. A batch at 5.970 s would
have been stamped 5 s ± 250 ms: a wrong answer. So `TSTInfo` is our struct, `digitorus/pkcs7` signs it, and `timestamp` parses requests and tokens.
Both are pinned to versions that build with Go 1.26.

| What the quorum certifies | Result |
| --- | --- |
| the imprint itself | Fits only SHA-256. A lying node could answer with an old receipt of the same digest, and the token would carry an old time under a fresh nonce. |
| a hash of the token's random serial number, the algorithm and the imprint | One rule for three algorithms, fresh, and private. Chosen. |

The project has no enterprise number. An identifier under 2.25 has a 128-bit component, which `encoding/asn1` refuses, so the UUID is split under Microsoft's arc.

### Overload

A request stopped counting against the limit of 8,192 once it had its receipt, so signatures queued without a bound. With a slow key they starved the calls to the node,
which timed out as "no quorum". Now a request counts until it is signed, and one thread signs nothing. `BenchmarkRequestRates` on four cores, alternating:

| Key and requests a second | Before | After |
| --- | --- | --- |
| RSA-3072, 4,000: refusals, p50 / p99, two runs on a busy host | 6.4 / 16.0 s; 3.2 / 13.8 s | 4 / 157 ms; 1 / 76 ms |
| the same: tokens of 32,000 | 13,164; 16,387 | 11,332; 13,687 |
| P-256, 12,000: refusals, p99, three runs on an idle host | 222, 109, 39 ms | 114, 149, 152 ms |
| P-256, 24,000: refusals, p99 | 413, 304, 491 ms | 302, 1,349, 853 ms |

With P-256 it gains nothing, and two runs at 24,000 were worse. There the generator's 12,000 connections are nearly all busy, and the wait for a free one counts.

## Directories of bundles

| Option | Result |
| --- | --- |
| audit each file, and merge the reports | Not built. It repeats the rules on links, seals and convictions at each boundary. |
| make the directory a source of exports, and audit that one stream | The verifier is unchanged and trusts none of the new code. A test compares its exports byte for byte with an archive's. Chosen. |

A month is about 3 GB, so files are bisected: from any offset, the next record with a valid checksum that decodes as a certificate gives the batch there.
Bundles hold no inner node of the history tree, so linking an instant to the checkpoint hashes every header, on all cores. A cache of subtree roots would remove that; it is not built.

`import` reads twice, to audit and to store. The second read is compared with digests of the first in blocks of 1 MiB, so a file that changes in between stores nothing unaudited.

## Approvals

A node stores a change when its approvals verify, not at the handover: only the submitter's node keeps a pending change across a restart.
`members tally` reads from the handovers whether it took effect. Approvals are not in bundles, whose format is released.
